# A rerun after the deadline left a new `commit.url` empty

**Found by** a model's reading of [the same fault of finished jobs](bug-new-commit-url-gets-only-the-head.md),
and then reproduced with `train`.

**Symptom.** The rerun exited with 0, and `verify` found no commit at the URL.

**Cause.** The generation returned the published result before it restored anything.

**Fix.** If the URL lacks the head or one of its files, the generation first restores the head and commits it
again, without a step. The result and the output are unchanged.

**Test.** `tests/cluster/test_deadline_rerun.py`.

**Notes.** Cost: such a rerun needs the memory for the model, and writes it once. `Train` has a new field. A
`stop` during the first restore with a new URL was tried too, and did fill it.
