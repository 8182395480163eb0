"""The process that runs one host of a job."""
