"""The coordinator's view of the hosts: heartbeats, connectivity and exclusions."""
