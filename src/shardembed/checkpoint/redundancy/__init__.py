"""Copies and parity stripes of commit files, and their repair and deletion."""
