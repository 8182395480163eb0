"""Committing which relocated rows a host holds, and restoring them there."""
