# `stop` released hosts whose hand-over had failed

**Found by** an independent model-run test of recovery.

**Symptom.** Three members waited for a spare with a full disk. `stop` made all of them exit, and the
commit was lost.

**Cause.** The rule for `stop` ran after one attempt, whatever its result.

**Fix.** Every end of a job passes [the exit check](hand-over.md#one-check-for-every-exit), which
repeats the hand-over until it succeeds.

**Test.** `test_stop_does_not_end_a_failed_hand_over` in `tests/cluster/test_preemption_at_the_end.py`;
`test_job_ends_only_after_the_hand_over` in `tests/cluster/test_exit_check.py`.

**Notes.** An agent that gets its signal while it starts now joins a stopped job, since it would
otherwise exit with status 4 and its files.
