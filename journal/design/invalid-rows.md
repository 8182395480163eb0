# Invalid rows and misleading quotes

## Problem

In 0.2.0, one ID out of range at row 300,000 of 409,600 ended a job for good. Repairing the file,
raising `num_embeddings` and setting `hash = true`, the last two named by the error, were all refused
on resume. Separately, two stray quotes in a text file dropped the rows between them with exit status 0.

## What a skipped row becomes

Only the last option was built; the others failed on paper.

| Option | Outcome |
|---|---|
| Remove it from the schedule | The samples of a step would depend on all earlier rows, so every resume would have to decode them |
| Shrink its step | All hosts must agree on the size before forming micro-batches: another exchange in every step |
| Copy a neighbor with weight 0 | Better for BatchNorm, but which neighbor is decoded depends on the resume position |
| A placeholder: weight 0, no IDs, zero dense features | A function of the row alone. The schedule and the step driver are unchanged, and the limit does not affect the digest |

The placeholder counts in the step's divisor. A model that mixes samples saw it
[until 0.4.1](../bugs/dependent-samples.md#skipped-rows-distort-batch-norm). Its labels are 1, because a custom loss with `log(label)` times weight 0 is NaN at 0.
With a limit above 0, sample weights travel between hosts: 4 bytes per sample.

## Counting exactly once

The host that decodes a row queues its step and position. It sends the entries before the snapshot's
step with its part of each commit, and the coordinator stores the totals in the manifest. Steps after
the last commit lose their entries along with their updates. A count in each step's exchange would
stop the job sooner, but puts variable-length text into the step driver. So a total that exceeds the
limit only across hosts ends the job at the next commit, which is not published.

The limit counts rows, so it is independent of `epochs`. Every epoch has every row, so counting the
first epoch needs no set of rows. The manifest lists 100 rows; events list all, and are written
before the commit point, so a failed commit repeats an event rather than losing it.

## Finding the rows

A batch that fails is bisected with the unchanged decoder, which covers every check without a second
implementation. Seconds to read 400,000 rows of 26 ID columns, best of 3 on a shared machine:

| Invalid rows | 0 | 40 | 400 | 4,000 |
|---|---|---|---|---|
| Parquet | 0.19 | 0.34 | | 4.8 |
| CSV | 0.67 | 1.9 | 6.1 | |

That suits rare damage. Data with one invalid row in 1,000 would need a validity mask in the decoder.

## Quotes

Arrow accepts text after a closing quote, so the listing's scan refuses it, as RFC 4180 does. That
misses `"Best of` followed later by `single 12"`, which is valid CSV. Rules tried for such a value:

- At least half of its lines have the header's field count. This refused all 12 files of random valid
  multi-line values in the tests, because two short lines match by chance.
- The same, and it has a numeric field or more than 3 such lines. It refuses none of them. Chosen.

Two cases remained undetected [until 0.4.1](../bugs/ambiguous-text.md#stray-quotes-merge-rows): stray quotes at most 3 rows apart with no numeric field between them,
and `\"` before a line break at the end of a 4 MiB block, if the next line has the right field count.

Arrow's `invalid_row_handler` receives the row as a `str`, which a truncated UTF-8 line is not, so the
scan counts fields itself. Scanning 69 MiB took 0.041 s before, 0.102 s with the count in the main
loop, and 0.062 s with a separate loop over ordinary bytes. Decoding the same file takes 0.67 s.
