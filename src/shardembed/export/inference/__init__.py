"""Loading an export for lookups and predictions, and scoring files with it."""
