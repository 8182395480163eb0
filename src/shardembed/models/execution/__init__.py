"""Running a PyTorch module on one micro-batch."""
