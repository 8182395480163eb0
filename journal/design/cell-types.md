# Whether a null cell is a list

## Problem

A cross of three items with a null country has three nulls, and with a null list it has none. A later `default` or a sequence
group makes that visible. An empty CSV field and a request's `None` can be either, and 0.5.0 decided by the Arrow type of the
batch. So [a row had two values](../bugs/cell-value-depends-on-form.md).

## Options

| Option | Result |
|---|---|
| Every null is one null element, and only `[]` is empty | Needs no record. Rejected by reasoning: writers join an empty list to an empty field, so CSV would still differ from Parquet |
| A null or empty input of a cross is one null element | Rejected by reasoning: an empty history would have length 1 |
| The job file declares its lists | Every job with a cross would have to change, for a fact that Parquet states |
| The listing finds them while it reads all text | Exact, but the listing neither splits nor parses fields, and runs after the job is fixed |
| The job reads them from the first training files, like the width of a dense vector | Chosen |

`data.list_columns` covers only the inputs of crosses, so other jobs read nothing. A list type or a table's schema decides at once. Another
type decides only with a value: at first it did without, and pandas' `double` for an empty or all-NaN file made a list a scalar.
Up to 256 such files are passed over, which bounds the reads for a column that is always null. Text is a list if a
value in the first block of 8 files has the separator or brackets. A list column that shows neither counts as a scalar. Its
lists are still split, and its null is then one element in every format and batch, so training and serving still agree.

The setting is not part of a job's identity: it follows from the listing, and would have changed the run keys of 0.5.0.

## Earlier jobs

Commits and exports without `data.cell_rules` keep the rules of 0.5.0, like [earlier ID rules](id-decoding.md). A warm start
at first did not inherit them, since requests never had the byte rule, and a chain that keeps it trains rows that serving does not read.
That was wrong: a model that is scored on CSV lost its trained rows without a message (accuracy 1.0, then 0.49).

| Option for a warm start | Result |
|---|---|
| Refuse it | Stops every nightly job with a cross, also those whose keys would not change |
| Inherit the rules with any hashed table, like `id_notations` | Nearly every chain would keep the errors of defaults and groups, which change no key |
| Inherit them if a loaded table has a transform of IDs, or a hashed Delta decimal | Chosen. Only those have other keys. Such a chain gets the new rules by starting from initial values |

The listing has the same constants under both rules, because hosts list files before they learn which apply. The reader applies the rules.
An export with the earlier rules is not deleted as the duplicate of a retry with equal weights.
A server of 0.5.0 would ignore `list_columns` in an update, so an export that crosses lists has a new serving format.

## Misspelled fields

JSON omits nulls, so an omitted field must be null, and an error for a field that all rows omit depends on the batch.
A dictionary is therefore refused only by its own keys: it lacks a used field, and has an unused one with a typing error of that name.
A similarity ratio was rejected by reasoning, since it also matches `feature_a` with `feature_b`, and so was a replaced letter (`rate`, `date`).
An unused `county` beside an omitted `country` is still refused, and the message gives the remedy. Recording the training files' field names
would be exact, but adds a stored record and fails for fields that only requests have.

## Cost

CPU milliseconds of decoding alone, the best of at least 7 repeats in each of three alternating runs, on one core of a busy machine.

| Input | 0.5.0 | 0.5.1 |
|---|---|---|
| One file of `marketplace` | 119 to 129 | 120 to 125 |
| Request of 100 `marketplace` rows, as Arrow; as lists | 1.00; 14.7 | 0.98 to 1.02; 14.7 |
| Request of 100 rows with a sequence group, as Arrow; as dictionaries | 0.55; 1.83 | 0.58; 1.90 |
| Request of 100 rows with a cross of a list | 0.58 | 0.59 |
| 65,536 rows with that cross, from Parquet; from CSV | 24; 65 | 24; 78 |
| 65,536 CSV rows with a cross of scalars | 20 | 24 |

Finding the lists of one CSV file takes 25 ms at a job's start. At first every null list of a group went through the comparison
of lengths, which took 0.75 ms for the Arrow request. Lists with the same nulls now skip it.
