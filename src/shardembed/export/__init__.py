"""The model directory: write, load and predict."""
