"""Dense models and their execution on one micro-batch."""
