"""Runs graphs of tasks and messages on the workers of all hosts."""
