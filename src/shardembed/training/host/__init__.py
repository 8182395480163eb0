"""The agent's part in training and evaluation: it drives the graphs of one host."""
