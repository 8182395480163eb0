# A warm start zeroed the weights of a renamed column

**Found by** an independent model-run test of the clients.

**Symptom.** A night renamed one dense feature and appended another. It was not refused, and with
`dense_tensors = "load"` the AUC at step 0 was 0.478 instead of 0.916.

**Cause.** A resized layer was mapped only by name, and escaped the order check.

**Fix.** A new column that takes the position of a removed one, among the dense features or those of
one table, is a replacement. It is refused by default, and gets the old weights with `"load"`.

**Test.** `test_renamed_dense_feature_beside_a_new_one` and
`test_renamed_sparse_feature_beside_a_new_one` in `tests/export/test_warm_start_inputs.py`.

**Notes.** A real replacement looks the same, so it is now refused too, as it always was if the
shape stayed. A column that is renamed and also moved past others still counts as removed and added.

The refusal cannot be narrowed. A renamed and a replaced column give the same job file and export, and the export has no
statistics of its inputs. The first needs the old weights and the second zeros, so either default is wrong for the other.
