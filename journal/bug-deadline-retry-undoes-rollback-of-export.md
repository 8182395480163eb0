# A retry undid the rollback of a stopped night that `export` had published

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The deadline stopped a night, `shardembed export` published it, and `rollback` withdrew it. Its retry in a new state
directory ended at another step, and was published with status 0. 0.4.0 did so too.

**Cause.** `describe_result` stored no `retry_key` for an exported commit, since no commit showed whether it was the job's result.

**Fix.** The commit of the last step, or one after the deadline has stopped training, records `Provenance.end_reason`. Its export
gets the key that the job's own publication would have. A key for every exported commit was rejected: the rollback of an
intermediate commit would then withhold the job's final model.

**What remains.** A commit of 0.4.0 has no such record. Its time does not replace one, because training stops before the deadline
by a measured reserve that no commit stores. The README lists this.

**Test.** `tests/cluster/test_exported_deadline_result.py`, with an expected failure for a commit without the record.
