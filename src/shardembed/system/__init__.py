"""Memory, threads and files of one machine."""
