# `export-serving` accepted a model that imputes from the batch

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** With `torch.where(dense == 0, dense.mean(0), dense)`, one row scored 0.002 or 0.998, depending on
the other row.

**Cause.** The check of independence had only positive dense values and non-empty bags.

**Fix.** It is repeated with a sample whose bags are empty, whose dense values are 0, and whose dense values
are -1. Scores that are not finite are not compared.

**Test.** `test_imputation_from_the_batch_is_refused` in `tests/export/test_serving_purity.py`.

**Notes.** It remains a probe: a model that mixes samples only for another marker, such as -999 exactly,
passes.
