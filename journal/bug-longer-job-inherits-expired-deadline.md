# A longer job took over the expired deadline of the job whose commit it copied

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It trained nothing, and exited with 0.

**Cause.** The copy has the time that the original job fixed for its time of day.

**Fix.** A job that resumes a copy fixes its own time, and is refused like any new job if that has passed.

**Test.** `test_continuation_has_a_deadline_of_its_own` in `tests/cluster/test_continued_publication.py`.
