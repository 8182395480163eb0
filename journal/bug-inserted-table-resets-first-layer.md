# A warm start discarded the first layer of `deepfm`

**Found by** an independent model-run test of exports.

**Symptom.** With an inserted table and a new dense feature, the AUC at step 0 fell from 0.854 to
0.191, with status 0.

**Cause.** Features had changed their groups, so the layer had no mapping and was initialized. The
order was checked only for loaded tensors.

**Fix.** The mapping of a resized layer refuses changed groups. With `dense_tensors = "load"`, each
group keeps its weights.

**Test.** `test_inserted_table_does_not_reset_the_first_layer` in
`tests/export/test_warm_start_inputs.py`.
