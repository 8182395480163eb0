"""The single-process trainer that defines the result of a job."""
