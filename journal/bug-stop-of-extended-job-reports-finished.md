# `stop` of a starting run reported the end of the previous one

**Found by** an independent model-run review of hand-overs, outcomes and `stop`.

**Symptom.** A finished job was started again with a larger `max_steps`. `stop` before the workers were
ready exited with 1, "The job finished", and `status` showed "finished" while the agents exited with 75.

**Cause.** The fix for [late agents](bug-late-agent-overwrites-outcome.md) kept the stored outcome whenever
no agent was ready, even if the settings differed. No release had this.

**Fix.** An outcome of other settings is replaced. With equal settings the input may still have changed, so
the stop waits for the listing (`cluster/coordinator/stop_confirmation.py`): the job is then either stopped,
or really finished.

**Test.** `test_stop_of_a_starting_run_after_a_finished_one` and `test_outcome_of_other_settings_is_replaced`
in `tests/cluster/test_stop_confirmation.py`.

**Notes.** That `stop` takes as long as the agents' startup. SIGTERM does not wait: before the listing it
leaves "finished" if only the input changed, and stores "stopped" if any setting did, a deadline included.
