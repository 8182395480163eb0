"""The predicted time, traffic and memory of a plan."""
