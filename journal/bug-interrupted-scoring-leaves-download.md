# An interrupted scoring left its download

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After SIGTERM, the weights of a warm start on S3 stayed in `TMPDIR`.

**Cause.** The agent kills the scoring process, which owned the directory.

**Fix.** The agent owns it.

**Test.** `test_killed_scoring_process_leaves_no_download` in `tests/export/test_gate_inputs.py`.

**SIGKILL** of the agent still left the directory, since no later run knew whether another job used it. The owner now holds a lock
on a file in it, and the gate's next download deletes each such directory whose lock is free. See `tests/cluster/test_killed_download.py`.
