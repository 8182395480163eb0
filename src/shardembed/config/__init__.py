"""The job file schema and its validation."""
