"""The worker processes of a host."""
