# A column that a file lacks became one string per row

**Found by** an independent model-run test of 0.5.0.

**Symptom.** A field that was added to a list of structs had one value per row in earlier files, instead of one per element.
An initial default filled null structs and empty lists, and a filter selected those rows. `predict --keep` wrote a Delta
partition's date and an added integer as text, and refused a struct's field.

**Cause.** Every missing column was a top-level string constant.

**Fix.** A missing field takes its nulls and lengths from the innermost stored struct above it, in the reader and the filter
alike. Kept constants have the type in the table's schema. The listing and its checksums are unchanged, so earlier jobs resume.

**Cost.** For a missing field, one more leaf column of its struct is read.

**Tests.** `test_added_field_has_one_value_in_each_struct` in `tests/data/test_table_selection.py`, and
`tests/data/test_kept_table_columns.py`.
