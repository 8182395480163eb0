"""Local and object storage, for the input, commits, exports and predictions."""
