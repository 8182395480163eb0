"""Exact sums of encoded vectors: all the arithmetic of the exchange."""
