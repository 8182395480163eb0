"""Checks of a model's results on synthetic micro-batches."""
