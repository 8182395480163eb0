# An outage of the warm start's storage delayed the publication

**Found by** an independent model-run test of the core.

**Symptom.** The storage went down after the commit of step 0. The job committed its last step, and exited with
75 at the wait timeout. The manual said that the export is read only before step 0.

**Cause.** Before each publication, the job reads the index at `warm_start.path` to look for a rollback.

**Fix, in part.** A rollback withdraws only exports after the one that it publishes, so never the oldest one of a
location. A job records whether its warm start is that one (`has_oldest_warm_start`), as a single export or a copy is.
It then reads the location for at most 3 s, and publishes after any failure. The read remains for a model that
`shardembed export` has published a second time, after another; a rollback of that copy is missed during an outage.
If S3 accepts connections and never answers, `reference` exits 60 s after it has published, when Arrow's request ends.

**Why the rest cannot be fixed.** Let the location keep an earlier export, and take two runs. In both, the location
fails after step 0. In one, it was rolled back just before that. `rollback` knows only the location, and a job may have
only read access to it, so the job can leave no address there. Reading periodically leaves the time after the last read.
The job therefore sees the same in both runs, and publishes in both or in neither. Publishing
[serves a withdrawn model's descendant](bug-unreadable-warm-start-skips-rollback-check.md). Waiting loses nothing, and
`shardembed export` publishes at once. 0.4.0 promised both, and also waited.

**Test.** `test_publication_does_not_need_the_storage_of_the_warm_start` and the tests around it in
`tests/export/test_model_order.py`. Its case with an earlier export is an expected failure.
