"""File listing, sample order, readers and synthetic data."""
