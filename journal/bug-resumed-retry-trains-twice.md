# A retry that began with `max_steps = 0` trained its files twice

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A night ran with `training.max_steps = 0`, then in full in the same state directory. A retry of both
commands in a new state directory trained on the published result again, and replaced it.

**Cause.** Only a job's start called `find_earlier_result`, but `max_steps` changes the `training_hash` at a resume.

**Fix.** A resume with steps left calls it too, if its `training_hash` has changed to that of an ancestor.

**Test.** `test_retry_that_begins_with_fewer_steps_is_finished` in `tests/cluster/test_nightly_publication.py`.

**Late file.** It changes the `training_hash`, so that retry still trained twice. A resume with steps left now calls
`check_new_files` if its `settings_hash` has changed: `test_resumed_retry_with_a_late_file_publishes_nothing`.

**Cost.** The second night of a [growing window that equals such a retry](bug-sliding-window-refused-after-missing-day.md)
is refused at that resume, as it is at a start, and has the same remedy. Both checks are skipped if the warm start is unreadable.
