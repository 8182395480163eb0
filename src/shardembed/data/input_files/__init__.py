"""Finding and opening input files on each kind of storage."""
