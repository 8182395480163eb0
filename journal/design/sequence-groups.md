# Sequence groups

## Problem

A history's side information, such as dwell times or the gaps between events, reached a model only as buckets: a list of
numbers had to have one width. Nothing checked that parallel lists have one length, so a shorter list was silently shifted
against the others by `max_length`. Each list had its own mask, and none of them was the mask of the history.

## Where the numbers are stored

| Option | Result |
|---|---|
| A third set of bags, as the masks are | No padding, but each kernel that slices, permutes, concatenates and packs bags would run again, with unused IDs. Not built |
| More columns of `dense` | No change to batches or messages, but every reader of `dense` would have to remove them. Not built |
| One padded float32 matrix, `SampleBatch.sequence_values` | Chosen. Each batch operation is one NumPy call, and a job without groups has `None` |

The padding costs `4 * max_length` bytes per dense feature and sample, a sixteenth of one padded sequence of width 16 in the
model's input. It matters in shuffle buffers and sample messages if `max_length` is far above the mean length. For that reason
`max_length` is required, and a group has at most 16,384 numbers. A null is NaN in the matrix, so it needs no mask of its own.

## Rules

| Question | Choice |
|---|---|
| Is the mask true for an element whose IDs are all null? | Yes. It then does not depend on the keys that a dynamic table has admitted. `get_sequence` and `get_dense_sequence` have each column's mask |
| Are lengths compared before or after truncation? | Before. Lists of 60 and 59 elements are both cut to 50, and may be shifted by one |
| Is a null list beside lists of 3 elements a list of 3 nulls? | No, it is an error. Text does not distinguish it from an empty list, which may come from a failed join |
| Is a text cell `null` a null list, or a list of one null? | The other lists decide, before the transforms: `null` or an empty cell beside `7` is one element, and otherwise has none. At first a marker was always one element, so a database's missing history, `\N` in every column, had length 1 in CSV and 0 in Parquet. A history of one element whose fields are all null must be written `[null]` |
| What do the input checks count for a list of numbers? | The samples with at least one number, as for a list of IDs. The fingerprint that recognizes a retry covers the numbers and lengths |
| Does a transform's `default` fill an empty list? | Not in a group: the list would get one element, and the others none |
| Does `data.dense_transform` apply? | Yes, so a candidate's price and the history's prices have one scale |

## Execution

The three calls are PyTorch operations on `get_sequence` and on one new input without a gradient, `get_group_values`. The
compiler and `torch.export` trace those operations, so neither has a second implementation. A stored graph has each call as
one node, and so does not depend on the layout of the matrix.

## Cost

Reading and decoding 100,000 samples of Parquet with two ID lists of 0 to 79 elements and `max_length = 50`, in microseconds
of CPU per sample. Three alternating runs after a warm-up, on a busy machine:

| Job | Runs |
|---|---|
| Two sequences without a group | 1.14, 1.13, 1.17 |
| The same as a group | 1.82, 2.08, 1.44 |
| With two lists of numbers | 3.14, 3.61, 2.64 |

A group's ID lists are read by Arrow, because the page kernels do not return the lengths before truncation. The job's other
features keep the page decoder. Arrow alone takes 0.75 for the two lists of numbers.
