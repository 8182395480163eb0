# `stop` during an outage of `commit.url` discarded the finished steps

**Found by** an independent model-run test of the core.

**Symptom.** In an outage of 20 s, `stop` exited with 0 after 4 s at step 224, although step 294 had
finished.

**Cause.** The finished steps got one attempt, and then the rule for `stop` ended the run.

**Fix.** While the members have the steps in memory and storage is what fails, the commit is retried:
until the wait timeout for `stop`, and for the progress timeout after a signal to all hosts. Without
`commit.url` a failed disk needs an operator, so the job ends, but `stop` exits with 75 and names the
cause.

**Test.** `test_last_commit_outlasts_an_outage_of_commit_url` and
`test_stop_fails_if_no_disk_takes_its_commit` in `tests/cluster/test_run_outcomes.py`.

**Notes.** The same holds [if only some hosts are leaving](bug-signal-during-outage-replays-steps.md).
Cost: agents exit later in an outage.
