# The new cell rules changed earlier models, and missed some inputs

**Found by** an independent model-run test of [the fix](cell-value-depends-on-form.md), before its release.
[Cell types](../design/cell-types.md) has the design.

| Symptom | Cause | Fix |
|---|---|---|
| A warm start from 0.5.0 lost the rows of a cross of CSV booleans: accuracy 0.49 instead of 1.0 | It did not inherit `data.cell_rules` | `inherit_id_rules` takes them over if a loaded table's keys depend on them |
| An export of 0.5.0 with a struct field's default changed 256 of 512 scores, and its job resumed with another digest | Defaults followed structs under both rules | The reader applies the job's rules, also to a table's initial defaults |
| A resume hashed a widened decimal as `2.5000` after `2.50` | The same, for the cast | The same |
| A first file without rows, or with only NaN, made a list input of a cross a scalar | Its inferred type decided | A scalar type decides only with a value |
| A field's default filled a column of the type `null` or `list<null>` | Only a struct type counted as a parent | The null type does too |
| The default of a vector that is a field of a list of structs gave each element a list | It was repeated for each struct | An element has one value, unless the list is empty |
| `"NULL"` in a struct's list field scored 0.334 alone and 0.240 in a batch | Markers were replaced only in top-level columns | Each column and field has its `ColumnRules` |
| `"[]"` was refused alone and scored in a batch | It was split to a null list, which may be one element | It is an empty list |
| A field's default made the reader decode an unused ORC timestamp of the year 9999 | The struct's first leaf gave its nulls | A leaf that is read anyway does, and a timestamp is [read as an integer](defaults-of-struct-fields.md) |
| `--keep` failed for a table's vector with a default, and kept the default 1.5 of an integer column as 1 | The scalar was converted to the column's type, unchecked | It fills each element, and keeps its own type if the cast would change it |
| A misspelled field of a request was null | An omitted field is null | A dictionary with a near miss of an omitted field is refused |

**Cost.** A job with a cross reads the first rows of one Parquet file at its start, and one block of a CSV file also without `list_separator`.
With 65,536 Parquet rows, loading the job takes 2.3 ms instead of 0.4 ms in 0.5.0. Decoding 1, 100 and 10,000 dictionaries with structs and a cross
takes 0.68, 2.15 and 144 to 151 ms instead of 0.63, 2.02 and 140 ms (CPU time, the best repeat of three alternating runs on a busy machine).

**Tests.** `tests/data/test_cell_values.py`, `test_table_selection.py` and `test_kept_table_columns.py`.
`tests/compatibility/test_released_cell_rules.py` compares scores, resumes and warm starts, also with an adopted generation, with those of 0.5.0.

## Checked: a loader of 0.5.0 ignores `cell_rules`

Both loaders scored 1,050 requests on two serving exports of this release, one with a sequence group and defaults and one with a cross of scalars. The cells were
nulls, NaN, texts, scalars and lists. The old loader refused 141 more requests. It had another score for 14, in which every list of the group was empty and one was NaN.
That is its own bug with NaN histories, for exports of any release, and the changelog has it with the step to restart servers. It refuses a cross of lists by its format.
