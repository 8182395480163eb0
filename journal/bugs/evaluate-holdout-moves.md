# `evaluate` scored trained rows as the holdout

**Found by** an independent model-run test of 0.5.0.

**Symptom.** With `eval_fraction` and late files, `evaluate MODEL` reported an AUC of 0.80 on random labels.

**Cause.** It listed the files again, and applied the fraction to all of them.

**Fix.** It keeps the files whose footers the export's lineage file has for this run, and refuses if one is missing or
changed. `evaluation_hash` would need a read of all training files, and could only refuse. An export without a lineage
file, or without steps, is evaluated as before.

**Cost.** One read of the lineage file.

**Test.** `tests/export/test_evaluate_holdout.py`.
