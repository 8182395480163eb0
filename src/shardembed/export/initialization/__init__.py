"""Initial weights from an earlier export or a TorchRec checkpoint. See docs/warm-start.md."""
