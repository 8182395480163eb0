"""Rows that move to the hosts that use them."""
