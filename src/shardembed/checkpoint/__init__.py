"""Snapshots, commit files, redundancy and restore."""
