# Overlapping buffers were untied

**Found by** an independent model-run test of the clients and connectors, as a lead.

**Symptom.** A buffer that was a view of another did not follow its updates, and the job exited with 0.

**Cause.** Each buffer has its own rows of the dense table. Only trained tensors were checked for shared memory.

**Fix.** A training pass that writes to such a buffer in place is refused. Constants and buffers that are replaced
behave as in PyTorch, and still train.

**Test.** `test_overlapping_buffers_are_refused_only_if_one_is_written_in_place` in
`tests/models/test_object_inspection.py`.
