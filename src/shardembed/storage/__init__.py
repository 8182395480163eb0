"""Plan types and shards in shared memory."""
