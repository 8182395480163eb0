"""Driving and monitoring one generation, from its preload to its export."""
