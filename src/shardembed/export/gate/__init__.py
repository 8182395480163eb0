"""The quality gate and the input checks before publication. See docs/evaluation.md."""
