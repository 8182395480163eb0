# The date 9999-12-31 overflowed in nanoseconds

**Found by** an independent model-run test of 0.5.0.

**Symptom.** Status 2 for a table whose filter reads an INT96 column with that date, and for an ORC file with it in an unused column.

**Cause.** Arrow reads both in nanoseconds. The ORC reader decoded the first primitive column to count rows, and whole structs.

**Fix.** A table's INT96 columns are read in microseconds, the unit of both formats. The ORC reader takes row counts from
the footer, and reads a struct that has some by field.

**Cost.** None.

**Tests.** `test_filter_reads_int96_timestamps_of_any_year` in `tests/data/test_table_selection.py`, and
`test_unused_timestamps_are_not_decoded` in `tests/data/test_orc.py`.
