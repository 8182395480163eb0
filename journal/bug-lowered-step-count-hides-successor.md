# A lowered step count made the job's own history look like another job's

**Found by** a model's reading of the check for unrelated histories, and then reproduced with in-process hosts.

**Symptom.** A history of 0.4.0 has no ID. With a restored etcd and `training.max_steps` between the stored
head and the latest one, the hosts of the latest were marked as unrelated. With a stale disk that has the stored
head, the next generation would have archived their files.

**Cause.** The check asked whether this host's settings can resume the head, which wrong settings cannot.

**Fix.** Without IDs, a more recent head is unrelated only if the two commits themselves differ in origin.
Otherwise it is selected, and the usual check of a resume refuses the settings.

**Test.** `test_lowered_step_count_does_not_make_a_successor_another_job` in
`tests/checkpoint/test_receiver_histories.py`.

**Notes.** If the stored head's manifest is gone, a more recent history of another job of 0.4.0 refuses the job too.
