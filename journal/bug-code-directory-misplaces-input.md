# `--code-directory` moved the input of `predict`

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With a `[` in the job's directory, the workers looked for the files elsewhere.

**Cause.** They split the patterns with the code directory as the literal prefix, unlike the listing.

**Fix.** They read with the job that made the listing.

**Test.** `test_code_directory_does_not_move_the_input` in `tests/export/test_locations.py`.
