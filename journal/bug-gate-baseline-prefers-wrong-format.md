# One invalid row selected the format of the gate's baseline

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** After swapped `column_names`, a model whose log loss rose from 0.546 to 0.627 was published. When the columns had
really moved, the baseline was 4.08 instead of 0.495, and a good model was withheld for corrupt input.

**Cause.** `merge_shares` ranked formats by their valid rows before their loss, and one row above `data.max_invalid_rows`
excluded a format.

**Fix.** Every format omits the rows that the job skips, and two formats are compared by their loss on their common rows.
A format may exceed the limit by 1% of the rows. The limit applies to all hosts together; it applied to each.

**Test.** `test_one_invalid_row_does_not_select_the_wrong_format` and the five tests after it in
`tests/export/test_gate_inputs.py`, and `test_hosts_compare_text_formats_on_their_common_rows`.

**Notes.** A tolerance alone would move the bug to 2% of invalid rows, and let a format win by omitting the rows with the
highest loss. Scoring invalid rows as null was rejected: one such row can dominate a squared error. If the job's format is wrong,
the baseline lacks the rows that only that format accepts, and the model's evaluation has them.

**Cost.** With `data.max_invalid_rows`, the scoring process decodes its rows once more. Two formats with different invalid rows
need one more pass each.
