# A model's `print` landed in the predictions

**Found by** an independent model-run test of models and scoring.

**Symptom.** `predict` wrote more lines than rows to standard output, and `evaluate --json` was no JSON.

**Cause.** The scoring workers inherited standard output.

**Fix.** They send it to standard error, as the workers of training do. `export-serving` and `plan
--json` had the same fault.

**Test.** `test_what_a_model_prints_stays_out_of_the_results` in
`tests/export/test_prediction_files.py`.
