# `evaluate` and `predict` listed with one export and scored with the next

**Found by** a model's reading of the scoring code, and reproduced by the project's test.

**Symptom.** If a night was published during the listing, the new model was scored on the evaluation
files of the previous one.

**Cause.** `model.json` was read twice.

**Fix.** The input is listed again if the opened export is another one.

**Test.** `tests/export/test_scoring_publication.py`.
