# Without the coordinator's state directory, a commit at `commit.url` seemed lost

**Found by** an independent model-run check of a record of requests under faults.

**Symptom.** `inspect`, `verify` and `export` of all state directories but the coordinator's exited with 1.

**Cause, fix and test.** Those of [the same find by another test](bug-state-directories-do-not-reach-commit-url.md).
