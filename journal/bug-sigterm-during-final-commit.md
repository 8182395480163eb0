# The last commit got no hand-over

**Found by** an independent model-run test of the commits.

**Symptom.** Three of four hosts got SIGTERM during the last commit of a job without an output. All
exited 0, and `export` could not restore the commit.

**Cause.** The outcome of a generation went to the agents without a decision of the control loop. So did
that of a fatal error.

**Fix.** An outcome is pending until [the exit check](hand-over.md#one-check-for-every-exit) has passed,
before and again after it is stored. A thread announces the signal at once; the main loop took up to
0.25 s, which is longer than a small last commit.

**Test.** `test_finished_job_hands_over_its_last_commit` in
`tests/cluster/test_preemption_at_the_end.py`;
`test_fatal_error_ends_the_generation_before_the_hand_over` in `tests/cluster/test_exit_check.py`.

**Notes.** A signal that reaches the coordinator after it has begun to deliver the outcome finds no
agent that stays. That is the same as a signal after the exit.
