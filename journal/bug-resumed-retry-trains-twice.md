# A retry that began with `max_steps = 0` trained its files twice

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A night ran with `training.max_steps = 0`, then in full in the same state directory. A retry of both
commands in a new state directory trained on the published result again, and replaced it.

**Cause.** Only a job's start called `find_earlier_result`, but `max_steps` changes the `training_hash` at a resume.

**Fix.** A resume with steps left calls it too, if its `training_hash` has changed to that of an ancestor.

**Test.** `test_retry_that_begins_with_fewer_steps_is_finished` in `tests/cluster/test_nightly_publication.py`.

**Notes.** The check is skipped if the warm start is unreadable. A resume does not check for added files, because that
check also refuses the second night of some growing windows.
`test_resumed_retry_with_a_late_file_publishes_nothing` is an expected failure.
