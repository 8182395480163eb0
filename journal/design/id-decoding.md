# Decoding IDs

## Problem

In 0.2.0 the row of a string depended on its source. Text files were trimmed and `""` was null; in
Parquet and in `predict`, `""` was a key. `\N` was null without `hash` and a key with it. `7.000000`,
`True` and `['red'` were hashed as text, and a float64 above 2^53 was accepted after pandas had
rounded it. Training the same values from two formats and comparing digests showed each of these.

## Semantics

| Option | Result |
|---|---|
| Null markers only in text files, since typed input has real nulls | Rejected by reasoning. `pyarrow.csv.read_csv` keeps `NULL` and `""` as strings, so the training file would score differently in `predict` |
| Infer a type per column | Rejected by reasoning. The row would depend on the other values of the batch |
| A key depends only on the value and the table | Chosen |

The cost is that `NA`, the country code of Namibia, is null. `verbatim_ids` is the remedy, and it is
also close to the old rules, so stored tables that predate it decode with it. Otherwise an old export
would look up untrained rows for `True` without any message.

Scientific notation that omits digits is refused. R writes the exact ID 100000 as `1e+05`, and the
first idea was to accept short mantissas, but Excel writes 100000000001 as `1E+11` too.

Uppercase UUID text and PostgreSQL's `t` and `f` are not normalized. Advertising IDs are uppercase
UUIDs and `f` is a common category, so that would change many jobs that were correct.

## Speed

CPU nanoseconds per cell, best of 6, 10 hashed columns of 8,192 rows, on a shared machine. Lists have
10 elements. The middle column was measured under more load; 0.2.0 in that run is in parentheses.

| Input | 0.2.0 | Arrow conversion of every string column | Kernel first |
|---|---|---|---|
| Parquet strings | 11 | 81 (16) | 14 |
| One row, as in serving | 2,048 | 73,600 (3,211) | 1,842 |
| Text file strings | 34 | 70 (62) | 18 |
| `1\|2` | 490 | 1,102 (778) | 361 |
| `[1, 2]` | 536 | 1,518 (824) | 993 |
| `['a', 'b']`, which 0.2.0 misread | 492 | 4,313 (790) | 3,901 |

The guess that Arrow's calls would be cheap was wrong for single rows. Now `convert_bags` parses
strings in place and flags a column at the first value that may need trimming, be a null marker or be
invalid. Only flagged columns use Arrow from then on. Both paths share `parse_id`.

## Dense vectors

The model's input width must follow from the job, because workers build the model before any file is
listed. A vector is therefore expanded to the names `x[0]`, `x[1]`, ... when a command loads the job,
and the planner, the exchange, commits and exports need no notion of vectors. This costs one directory
listing and one footer per start, for jobs with dense features.

## Unseen IDs

Training still refuses an ID outside its table, because skipping it would hide a table that is too
small. Evaluation and prediction remove it before `max_length`, exactly like a null.

## `NA`, and the rules of earlier releases

Dropping `NA` was a silent loss under default settings, and `verbatim_ids` helped only users who knew.
Keeping it costs little when it does mean null: the missing value gets a row of its own. So new jobs
read it as an ID of a hashed table, and `data.na_is_null` restores the old rule for files from R.

0.3.0 let a commit of 0.2.0 resume with either value of `verbatim_ids`, and then decoded by the job
file, so `True` moved to another row in the middle of a job. Refusing such a resume would have stopped
every job with a hashed table. The coordinator instead sends the commit's unrecorded settings with
`Restore`, and later commits keep them. The rules of 0.2.0 are now exact: 552 combinations of value,
type, separator and format select the same rows as that release's source.

A warm start does not inherit the rules. A nightly chain would then never get the fix. The exception is
[`id_notations`](../bugs/earlier-release-records.md#warm-start-changes-id-rules).

## Null elements of sequences

Until 0.4.1 the decoder removed nulls from sequences as it does from pooled bags. The brands
`[7, null, null]` and `[null, null, 7]` of three clicked items then had one score. `padding_idx`, IDs
that are unseen in evaluation, and `max_length`, which counted only IDs, shifted elements in the same way.

| Representation | Verdict |
|---|---|
| Look up a dummy row with weight 0 | It crosses the link, and a zero gradient still changes a row under Adam |
| An ID of -1 | Every kernel of the exchange, the reference and the planner would have to skip it |
| An index per ID | It loses trailing nulls, so parallel sequences without `max_length` get different widths. Slicing, permuting and packing need a third array |
| A second set of bags, with 0 or 1 per element | Chosen. The existing kernels slice, permute and pack it, at 1 bit per element on the link, and the exchange never sees it. Its offsets are the length that float lists of side information can share |

Keeping indices harms one documented use: a list that is padded on the right to 100 elements, with
`max_length = 50`, would keep mostly padding. Two rules to detect that were rejected. Removing trailing
padding first misaligns a last item whose brand is `padding_idx`. Removing the trailing indices that no
sequence of the sample uses empties the shorter of two unrelated histories. So the job declares it
with `data.sequence_nulls`, and such a list is refused until it does. A trailing null is not refused,
since that is how missing side information looks.

`get_lengths` still counts IDs, so a mean over a sequence keeps its divisor. The serving program used
to derive masks from these lengths, and now receives them.

Trimming a text cell also removed leading separators that are whitespace, such as a tab. They now
delimit elements, except for spaces, which NumPy prints for alignment.

The page decoder discards Parquet's definition levels, so it leaves a row group with a null element in
a sequence to Arrow.

## Details of the implementation in 0.5.0

### Text files

- `list_separator` splits `1,2` and printed lists such as `[1, 2]`, `{1,2}`, `(1, 2)`, `['a', 'b']`
  and `array([1, 2])`, also with Python's `UUID(...)`, `Decimal(...)` and `datetime.date(...)`.
  This applies to string and binary columns of Parquet files too. A printed list
  is refused if it is nested or truncated, has other objects or another separator, or has an escape or the separator in quotes.
- Another delimiter, with or without a header, a title above the header, a decimal comma or a line with
  too few fields is refused with its cause.

Quotes that can merge or split rows are refused before training: text after a closing quote, `\"`
inside a value, and a quoted value whose lines look like rows. Up to three such lines must also have a
field that is a number or a boolean, as a label is.
