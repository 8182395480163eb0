# MLflow printed a password, and its run stayed RUNNING

An independent model-run test of 0.5.0 found both. `tests/cluster/test_tracking.py` shows them.

## The password of the tracking server was printed

MLflow's `set_terminated` prints the run's URL to standard output, and only standard error was redacted. MLflow's own switch now
turns that line off, which also covers `MLFLOW_TRACKING_URI`. Under `train`, everything that an agent prints goes through the redacting stream.

## `train` killed its coordinator before that had stored the outcome

The launcher took every agent for hung 5 s after the first had exited, although the tracker is entitled to 20 s. It now waits for
the coordinator of a tracked job until the tracker's own timeout has passed too. Only a slow server delays the exit.
