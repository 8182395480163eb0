"""Measurements of hosts and links for the cost model."""
