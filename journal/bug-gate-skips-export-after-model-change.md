# New model code with a weighted loss was never compared with the export

**Found by** an independent model-run test of models and scoring.

**Symptom.** A model that ignored its embeddings was published: the weighted loss went from 1.404 to
1.536.

**Cause.** Any changed source counted as a changed loss, so the reference was the untrained step 0.
The label was skipped, because a class weight makes its log loss worse than a constant's.

**Fix.** The scoring process applies the job's loss to the export's outputs, so the objective is the
same by construction. A label without a comparable loss is judged by its AUC, and a model is
withheld if nothing compares it with the export.

**Test.** `test_new_model_code_is_compared_with_the_export_by_the_loss` in
`tests/export/test_gate_comparability.py`.

**Notes.** Comparing only the sources of the loss would not help a model that shares a module with
it. A penalty that the model returns is part of the objective, so a much larger one can withhold a
night.
