"""The kernels of the dense models."""
