"""Construction of the instances of a job's dense module."""
