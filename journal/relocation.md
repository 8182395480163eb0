# Row relocation

## Problem

With `dedup`, a row that one host needs crosses a link twice, as a value and as a gradient. If it
moves there instead, it crosses once. Commits, restore and the digest are all indexed by shard.

## Options

| Option | Outcome |
|---|---|
| Commits follow the row to its holder | Rejected on paper: files, dirty marks, row hashes and restore would all need a row directory |
| Hand a row from its user to its next user, known from the lookahead | Rejected on paper: rows are reused after about 19 steps at this size and far later at full size |
| Guests in a write-back pool, all returning before a snapshot | Chosen. The commit layer did not change, and a failure just drops the pools |

A row's home decides all its moves and owns a quota of each holder's slots, so hosts never negotiate.
The price is one more transfer per guest and commit, spread over several dozen steps. In the drain
the steps are slower, and a requested commit starts that much later.

## Results

`marketplace` on 4 hosts. Step times are medians of single runs on a contended machine.

| Variant | kB per sample | 5 Gbit/s, ms | 1 Gbit/s, ms |
|---|---|---|---|
| No relocation | 67.5 | 155 | 568 |
| Every move before any reply | 54.7 | 183 | |
| Late moves only for rows with one user, so replies need not wait (current) | 57.2 | 162 to 175 | 453 |
| No row with several users moves; moves sent at once, or after the last micro-batch | not recorded | 179, 178 | |

The 1 Gbit/s figures are from another machine (EPYC family 25); the first is a short run.

It wins by 20% where the link is the only limit, and keeps the link 97% busy, because early moves
fill every gap. It loses at 5 Gbit/s on these hosts: it adds about 40 ms of CPU per host and step
(directory 13, installing rows 13, queries and locations 10, indexing 5) to cores that were already
short. We had predicted 110 ms. The planner therefore requires the link to take 2.2 times as long
as the workers, and memory for the pools (about 2 GiB here in total).

## What went wrong

- In the first variant no reply could be encoded until the slowest host's late moves had arrived and
  were installed, 55 ms into the step.
- With the queries and requests at the lowest priority, a step's index was ready so late that its
  early moves missed the gaps that they were meant to fill. They are 2% of the bytes and now go first.
