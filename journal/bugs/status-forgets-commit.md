# `status` reported an older commit after a restart

**Found by** an independent model-run test of 0.5.0.

**Symptom.** A restarted spare showed step 2 after step 140, for as long as etcd was down.

**Cause.** A spare that starts during a generation gets no head and logs no commit. Its `status.json` was read at the start only if its disk had no head at all.

**Fix.** The later of the two counts, also as the lower bound of the next generation. The status of a copy of a running job's directory can be ahead of its files,
so it is still ignored under `train`, which has all disks, and if the log is ahead too.

**Cost.** A restart no longer makes an agent forget a commit whose files are lost. The message now says to delete `status.json`.

**Test.** `test_restarted_spare_keeps_the_commit_that_only_its_status_has` in `tests/cluster/test_status_of_disks.py`.
