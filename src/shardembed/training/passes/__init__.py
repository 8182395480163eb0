"""The nodes of a step's forward and backward passes, and of its summary."""
