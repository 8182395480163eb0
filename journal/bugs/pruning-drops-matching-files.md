# Pruning dropped files with matching rows

**Found by** an independent model-run test of 0.5.0.

| Symptom | Cause |
|---|---|
| `discount >= 0.07` on `decimal(38, 18)` in Delta trained 384 of 640 rows | The unquoted literal passed through float64 |
| A Delta partition `''` matched neither `IS NULL` nor `IS NOT NULL` | deltalake pruned with `''`, and rows were filtered with null |
| `user.id IS NULL` dropped Iceberg files | pyiceberg binds it to false for a required field, even in an optional struct |
| `x IN (0)` omitted -0.0, which `x = 0` selects | Arrow's `is_in` compares bits |

**Fix.** A predicate prunes only where that is provably right. For Delta, each predicate gives a set of files, and `AND` and
`OR` combine the sets. A partition column is tested by the code and with the values that filter rows, so the two cannot
disagree. deltalake's statistics are used only for integers, booleans, dates, times and strings. Quoting decimals was
rejected, because deltalake also writes their bounds through float64. For Iceberg, `IS NULL` on a field prunes nothing.

Less pruning would have refused two entries with disjoint filters as "listed twice". That check now opens a file that two
entries list, and refuses only if both select rows of it.

**Cost.** A filter on a Delta decimal or binary column that is no partition reads that column of every file.
deltalake reads the log for each predicate that it is given, so adjacent ones are joined as SQL first. With 199 commits, that
reduced the CPU time of listing the files for 100 predicates from 2.2 to 2.8 s to 0.15 to 0.18 s.

**Test.** `test_random_filters_select_the_rows_of_a_full_scan` in `tests/data/test_table_selection.py` evaluates 480 seeded
filters in plain Python on the library's unfiltered scan. All 8 of its tables fail with 0.5.0.
