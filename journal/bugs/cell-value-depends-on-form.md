# The value of a cell depended on the file format, the request's form or the other rows

**Found by** an independent model-run test of 0.5.0. [Cell types](../design/cell-types.md) has the design.

| Symptom | Cause | Fix |
|---|---|---|
| One model scored CSV and Parquet differently, by up to 0.48 | Transforms got the text reader's bytes, which are verbatim IDs | The decoder converts those columns to strings first |
| With `list_separator`, a null scalar emptied its cross | Every string was split, so null was an empty list | `data.list_columns` says which inputs are lists |
| A row with a null list scored 0.4589 alone and 0.4963 in a batch | A column of only nulls counted as scalars | The same |
| A NaN history was one null element alone, and empty in a batch | NaN became null only beside other types | NaN is null for groups, crosses, vectors and structs |
| An omitted field, a NaN vector or `np.array([])` was valid only alone, or only in a batch | Types were inferred from the whole request | An omitted field is null, and an empty array has no type |
| A null list beside lists of one element was valid only alone | Only a null of another type could be an element | Every null can |
| A bucket with `default`, crossed into a group, made empty histories invalid | The group was not passed through a cross | It is |
| `column_defaults` of `x[0]` replaced the vectors of a CSV file | The header was searched for `x[0]`, and not for `x` | The reader drops such a default. One for `x` now applies too |

**Cost.** See the design.

**Tests.** `tests/data/test_cell_values.py` compares seeded jobs in 10 files and 8 request forms with plain Python. All its
cases fail with 0.5.0. `tests/compatibility/test_released_cell_rules.py` scores and resumes two jobs of that release.
