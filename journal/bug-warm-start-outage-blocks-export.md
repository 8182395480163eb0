# An outage of the warm start's storage delayed the publication

**Found by** an independent model-run test of the core.

**Symptom.** The storage went down after the commit of step 0. The job committed its last step, and exited with
75 at the wait timeout. The manual said that the export is read only before step 0.

**Cause.** Before each publication, the job reads the index at `warm_start.path` to look for a rollback.

**Outcome.** The behavior is unchanged, and the test that found it still fails. The manual made two promises that
exclude each other: that location is the only record of a rollback, so a job that publishes during its outage
[can publish a withdrawn model's descendant](bug-unreadable-warm-start-skips-rollback-check.md). Waiting loses
nothing, and `shardembed export` publishes at once. The manual now says so.

**Test.** `test_outage_of_the_warm_start_delays_the_publication` in `tests/export/test_model_order.py`. The test
after it shows the unmet promise, as an expected failure.
