"""Authenticated sockets, frames and routes."""
