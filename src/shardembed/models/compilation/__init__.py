"""Compiles the training passes of a PyTorch model. See journal/design/compiled-execution.md."""
