# The rerun of a finished job replaced the model that continued it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Step 100 was published over step 300, with status 0. 0.4.0 refused the rerun.

**Cause.** A copy of a commit keeps the start time of its job, and an equal start time meant an export of the
same job, which never blocks a publication.

**Fix.** A job that resumes a copy is ordered by its own start, so the usual rules apply. An export with the
same order but another training hash, as from a copied state directory, is not replaced by a result that the
output has had.

**Test.** `tests/cluster/test_continued_publication.py`, and the last test of
`tests/export/test_model_order.py`.

**Notes.** Comparing the steps was rejected: after runs of 1 and 3 epochs, a new one of 2 must publish. The
copy keeps `start_time`, by which the launcher recognizes the published result of the original job.
