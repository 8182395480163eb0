"""Serving exports, which need neither shardembed nor the model code. See docs/serving.md."""
