# A grown table made step 0 a worse baseline

**Found by** an independent model-run test of models and scoring.

**Symptom.** With N(0, 1) initialization, a log loss of 0.553 replaced one of 0.530. The baseline
had 0.572.

**Cause.** The gate assumed that new rows are small. The export reads their IDs as null.

**Fix.** The evaluation of step 0 decodes IDs with the export's row counts, so it computes the
export's scores.

**Test.** `test_new_rows_of_a_grown_table_are_null_in_the_baseline` in
`tests/export/test_gate_comparability.py`, and `tests/cluster/test_gate_baseline.py`.

**Notes.** Scoring the export instead would cost a process on most nights, and is impossible for a
large export on S3. A first version gave the whole loader the smaller tables. It passed with
`reference` and never left step 0 on a cluster, because the width of an ID in a message depends on
the row count. The `Evaluate` command has a new field.
