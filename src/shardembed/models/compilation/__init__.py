"""Compiles the training passes of a PyTorch model. See journal/compiled-execution.md."""
