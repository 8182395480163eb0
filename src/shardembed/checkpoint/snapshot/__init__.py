"""Dirty rows and copy-on-write snapshots."""
