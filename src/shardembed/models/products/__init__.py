"""Matrix products of any shape, whose bits depend only on their values."""
