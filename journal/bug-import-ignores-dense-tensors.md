# `import-torchrec` dropped dense tensors without a report

**Found by** an independent model-run test of exports.

**Symptom.** The job's module lacked a layer of the checkpoint. The report listed every tensor as
loaded, and the scores differed by 0.25.

**Cause.** Only the model's tensors were visited.

**Fix.** The other tensors below the prefix are reported as unused, as unused tables are and as a warm
start does.

**Test.** `test_dense_tensor_that_the_model_lacks_is_reported` in `tests/export/test_torchrec.py`.

**Notes.** A refusal was rejected: leaving out an auxiliary head is a right import.
