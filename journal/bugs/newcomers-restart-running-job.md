# New agents restarted a running job after etcd was emptied

Found by an independent model-run test of 0.5.0.

**Symptom.** An empty etcd replaced a lost one while the members trained. Agents with empty disks reached it first, and reported
commits from step 0. The members exited with status 2, as disks of another run.

**Cause.** A coordinator created a run 1 s after its election, while the members' requests were still backing off. Its heartbeat responses
then replaced the run that the members knew, even if the new run had no commit.

**Fix.** A coordinator that has seen an outage waits the restart timeout before it begins a job in an empty store. And a run that was created
from nothing yields to the trained run of a running agent, until it has a commit after step 0 (`find_superseding_run`).
After that, it yields only to enough running members of the same job with a later step (`find_longer_run`). A disk that already has its commits is refused. See [the options](../design/commit-histories.md#newcomers-at-an-emptied-etcd).

One run of CI still failed: a member that was suspended just after its first trained commit knew only the step of its last heartbeat response, and so joined the new run.
`get_known_run` now includes the step that the host has logged itself.

**Cost.** A new job whose agents started more than 2 s before etcd begins up to 20 s later. A running agent of a longer run that stays alone is refused 20 s later.

**Test.** `tests/cluster/test_emptied_store.py`.

## A job with changed settings did not replace the new run

Found by an independent model-run test of the fix above.

**Symptom.** A job had been restarted with more `training.epochs`. After etcd was emptied, its members were refused with status 2, although the new agent had the same arguments.

**Cause.** The run's record kept the job fingerprint from before its first commit, which includes settings that a restart may change.

**Fix.** Each generation stores its own fingerprint, with the write of the record that it already made. A run without a fingerprint gets none,
since it would then yield too: that of `resume --from-commit` must not. Its members still cannot replace a trained new run.

**Test.** `test_trained_new_run_yields_to_a_member_that_was_restarted_with_more_steps` in the same file.
