"""Runs all checks of a model before training, and builds its stored description."""
