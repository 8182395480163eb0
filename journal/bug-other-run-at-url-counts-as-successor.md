# Another run at `commit.url` counted as a successor

**Found by** reading, during [the fix for upgraded jobs](bug-upgraded-job-replaces-another-at-url.md).

**Symptom.** Two runs that 0.4.0 began had one job ID and one URL. If a manifest was missing, one continued the other and deleted
its files. Hosts that left before the refusal took the other run's commit for their own, and copied nothing.

**Cause.** Only manifests had the start time, and a missing one counted as deleted by a successor. Only generations
compared it. `is_head_at_url` did not even compare history IDs.

**Fix.** A head has the start time too. If it is only in a missing manifest, the job waits, except for a head that was committed to a URL and
is at most one commit ahead of this one: there a successor does delete it. Such a head is refused if its time is over an hour
outside the other run's. Leaving hosts and stopped jobs use `read_related_shared_head`. A disk with a shorter run is archived, not emptied.

**Cost.** A field in the head. A job whose only records are 0.4.0's from before its move to a URL, without their manifest, waits until they are removed,
[unless only the metadata store has them](bug-upgraded-job-waits-at-complete-url.md).

**Limit.** A head that 0.4.0 committed to another URL, whose manifest no host has, and whose time is within the other run's, counts as
that run's predecessor. No fix is possible: an etcd backup of that run has a head with the same fields, and must resume.
The commit stays at its own URL. On the hosts' disks, such a head with fewer steps is likewise a stale spare's.

**Tests.** `tests/checkpoint/test_other_run_at_url.py`, and `test_lost_manifest_does_not_merge_two_runs` in
`tests/cluster/test_runs_without_history_id.py`. The limit has an expected failure in `tests/checkpoint/test_histories_without_id.py`.
