# `train` raised InvalidJobError for an invalid row

**Found by** a model that read the project's records and the coordinator's rules.

**Symptom.** The Python API documents InvalidInputError.

**Cause.** The outcome carried only exit status 2, which both types have.

**Fix.** Failures and outcomes say whether the error was one of the input.

**Test.** `test_python_train_raises_the_documented_error_for_an_invalid_row` in
`tests/cluster/test_run_outcomes.py`.

**Notes.** A program that caught only InvalidJobError for such a row must catch the documented type.
