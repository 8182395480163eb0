# A longer job counted as started with the job whose commit it copied

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It was withheld with status 3, because another job had started between both.

**Cause.** The copy kept the order of the original job.

**Fix.** That of [the rerun](bug-shorter-run-replaces-its-continuation.md).

**Test.** `tests/cluster/test_continued_publication.py`.
