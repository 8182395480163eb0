"""The task graphs of a step and of an evaluation, and the template of the workers."""
