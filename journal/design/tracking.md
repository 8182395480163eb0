# Tracking runs in MLflow

## Problem

Teams compare nightly runs in MLflow. A job has many processes, its coordinator changes, and it is resumed, but it must
appear as one run, and an unreachable server must not stop it.

## Options

Only the last was built, so there are no measurements of the others.

| Option | Verdict |
|---|---|
| The launcher logs | A job of agents has no launcher |
| The MLflow run's ID is stored in the commit head | It changes a stored record, and the first commit would wait for the server |
| The agent that is the coordinator logs its status from a thread, and finds the run by a tag with the run ID | Chosen. A later coordinator and a resume find the same run without any stored state |

MLflow cannot change a parameter, so the parameters are only the settings that a resume cannot change. An error is a
warning, once per message, and an agent's exit waits at most 20 s for the server. Training metrics of an outage are not
sent later.
