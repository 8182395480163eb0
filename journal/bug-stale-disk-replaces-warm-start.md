# A joining host replaced the model with one of another warm start

**Found by** an independent model-run review of the changes to commits. No release had this bug.

**Symptom.** A job started again with its ID, an empty etcd and a new export at `warm_start.path`. A host of the earlier
run joined with more steps. The members archived their commits, published the earlier run's model and exited with 0.

**Cause.** The [history](commit-histories.md) with more steps won, on the assumption that it has all steps of the other.
That holds only for equal settings, input and warm start. The two `warm_start_id`s were never compared.

**Fix.** `exclude_unrelated_histories` runs before a head is chosen. Another history stays a candidate only if the job
can resume its manifest, and its `warm_start_id` is that of the job's own history. Otherwise its hosts take part like
empty ones, archive their files, and forget the steps that it reported. Only three hosts have a manifest, so
`history_id` now ends with a hash of the first commit's identity and warm start, which decides if a manifest is unreachable.

**Rejected.** Treating a history without a reachable manifest as unrelated: the first returning host of the same job
would archive pieces that the later ones need.

**Limits and costs.**
- If a manifest is unreachable and a history began before 0.4.1, nothing decides, and the job waits for that manifest.
- With an empty etcd, the job's own history is the one with the most recent head, by the coordinators' clocks.
- A former spare with only a status file and no head cannot be attributed to a job. The job waits and names it.
- The generation that archives a history restores the last commit, not the rows in memory.
- Hand-overs and early repairs still take the head with the most steps. By the code, a spare that has another job's longer
  history and has been in no generation makes them work on that history. This was not reproduced.

**Test.** `test_host_of_another_job_joins_and_keeps_its_files`, cases `warm_start` and `no_manifest`.
