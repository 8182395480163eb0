"""The compiled loop of a worker, and the shared state on which it runs."""
