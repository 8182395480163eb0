"""The kernels that decode, rearrange and pack samples."""
