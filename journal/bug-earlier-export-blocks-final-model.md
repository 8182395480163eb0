# An export of the running job blocked its final model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The restart exited with 0, and left step 500 of 6,000 published.

**Cause.** The export's time was compared, whichever job it came from.

**Fix.** An export of the same job never blocks it.

**Test.** `test_export_of_an_early_commit_does_not_block_the_final_model` in
`tests/export/test_model_order.py`.
