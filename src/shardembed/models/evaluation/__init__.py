"""The evaluation of a model: its mode, its metrics and their exact sums."""
