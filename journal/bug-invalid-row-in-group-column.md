# An invalid row in the group column could not be skipped

**Found by** an independent model-run test of the input.

**Symptom.** `validate --full` passed, and `train` exited with 2 after its last step.

**Cause.** The groups are read apart from the samples, and that reader skipped nothing.

**Fix.** The loader of evaluation rows also decodes the group, so the row is skipped, counted and found
by `validate --full`, whether or not the column is a feature. The reader of groups gives such a row no
group.

**Test.** `tests/data/test_invalid_groups.py`.

**Notes.** Evaluation with a group column that is not an integer decodes it twice, and does not use the
page decoder.
