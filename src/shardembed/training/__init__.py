"""Worker processes, the step pipeline, evaluation and the single-process reference."""
