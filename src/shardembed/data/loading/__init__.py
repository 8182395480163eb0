"""One host's share of each step's samples, and their encoding for other hosts."""
