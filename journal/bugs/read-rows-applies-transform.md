# `read_rows` applied a transform named `ids`

Suspected by an independent model-run test from the code, and then reproduced.

**Cause.** `read_rows` decodes its argument as a column named `ids`, with the job's `[data]`. It returned the rows of the transformed values.

**Fix.** That decoding has no transforms and no column defaults.

**Test.** `test_transform_named_ids_does_not_apply` in `tests/export/test_row_ids.py`.
