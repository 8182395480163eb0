"""Statistics, the cost model and the plan search."""
