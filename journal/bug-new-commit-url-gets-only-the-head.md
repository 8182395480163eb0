# A finished job stored only its head at a new `commit.url`

Found by an independent model-run test of the operator's tools.

**Symptom.** The rerun exited 0, and the URL could not restore the commit.

**Cause.** A generation with an unchanged plan left the repair to the commit after its next steps. A finished job
has none.

**Fix.** A generation without steps left begins with a commit unless its head has full redundancy. The head itself
is covered by [the next entry](bug-head-without-files-after-enabling-commit-url.md).

**Cost.** Such a rerun writes the whole model once.

**Test.** `test_finished_job_stores_its_whole_commit_at_a_new_url`.
