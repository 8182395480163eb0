"""Serving exports, which need only PyTorch and safetensors. See docs/serving.md."""
