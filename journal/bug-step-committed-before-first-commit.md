# A resumed job logged the old head as `step_committed`

Found by an independent model-run test of the commits.

**Symptom.** A script removed the old machines at the new agent's first event, as the manual suggested. The commit
was still only on their disks.

**Cause.** An agent logged every head that its process had not seen.

**Fix.** The coordinator decides. A restored head is logged only if the members or the URL alone hold it with full
redundancy, or if no agent has logged its step. The manual now removes old machines with SIGTERM, after which they
stay until they are not needed.

**Wrong guess.** Never logging a restored head looked simpler. But a commit whose coordinator died just after the
commit point would then be trained on without any report.

**Test.** `test_resumed_job_logs_no_commit_that_needs_the_old_machine`.
