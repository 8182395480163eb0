# A rerun after the deadline accepted an incomplete export

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A weight file of the published export was missing. After `training.deadline`, a rerun said "already published"
and exited with 0, and `verify` failed. 0.4.0 did so too.

**Cause.** `ModelPublisher._find_deadline_result` read only the index. So did `find_earlier_result` for an output other
than the warm start.

**Fix.** The rerun checks the sizes of the files, as a late agent does, and otherwise exports its commit again. A retry without
its state has no commit, so it exits with 2 and names the file.

**Test.** `tests/cluster/test_deadline_repair.py`, and `test_retry_with_an_incomplete_copy_in_its_output_is_refused` in
`tests/export/test_lineage.py`.
