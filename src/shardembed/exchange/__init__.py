"""Requests, replies and gradients between hosts."""
