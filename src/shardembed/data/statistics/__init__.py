"""Statistics of the training input. See journal/design/input-statistics.md."""
