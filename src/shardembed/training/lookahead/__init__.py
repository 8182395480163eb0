"""The nodes that index a step's samples and send its requests, before the step runs."""
