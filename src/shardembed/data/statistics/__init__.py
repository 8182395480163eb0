"""Statistics of the training input. See journal/input-statistics.md."""
