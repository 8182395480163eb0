# An interrupted scoring left its download

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After SIGTERM, the weights of a warm start on S3 stayed in `TMPDIR`.

**Cause.** The agent kills the scoring process, which owned the directory.

**Fix.** The agent owns it.

**Test.** `test_killed_scoring_process_leaves_no_download` in `tests/export/test_gate_inputs.py`.

**Not fixed.** SIGKILL of the agent during the scoring still leaves the directory: its name is random, so no later run knows
whether another job uses it. No fix was tried. `tests/cluster/test_killed_download.py` is an expected failure.
