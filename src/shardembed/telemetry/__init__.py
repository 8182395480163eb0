"""Events, status, metrics and summaries of a job."""
