# Allocations that grew with the input had no limit

An independent model-run test of 0.5.0 found these, most by running `train` in a memory cgroup.
[memory-budget.md](../design/memory-budget.md) has the rule and the options.

## A step with many distinct rows

With Adam and a million rows of 128, one step without skew needed 0.8 GiB of pre-images, and the agent
was killed at each retry. Only the heap had a limit. All growing buffers now share it. The job finishes
after one recovery, at a peak of 2.67 of 3.2 GiB. Tests: `tests/cluster/test_memory_budget.py` and
`tests/system/test_buffer_budget.py`.

The limit in `test_expansions_beyond_the_memory_end_the_job_resumably` rose from 24 to 35 MiB, because it
now also covers 15 MiB of activations and pre-images. Its assertions are unchanged.

## The grouped AUC

15 million evaluation rows killed each final evaluation on a host of 2 GiB. All scores were in memory,
in several copies. They now go to a temporary file, and the peak is 0.97 GiB. The AUC of a group with more
than 262,144 distinct scores is approximated like the overall one. Its CPU time rose from 44 to 54 ms for 100,000
samples, and fell from 4.1 to 2.7 s for 5 million, with equal results. Test: `tests/models/test_grouped_auc.py`.

## The shuffle window

Each of eight open extents holds 32,768 encoded samples, 2 GiB with 1,000 keys per sample. The plan
omitted them. The order of the samples requires them, so they are planned, and a refusal names
`data.shuffle_buffer_size`. The plan also no longer expects adjacent samples to share bags after
shuffling. That job is now planned at 3.99 GiB, and its peak is 3.82. Test: `tests/planner/test_planned_memory.py`.

## The planner's sample

Its size followed the bytes in the files, so well-compressed histories gave 131 million IDs. Each run of
the sample now stops at twice its share of 2^23 IDs, and the sample is read again with fewer rows.
A review of the plan reads as many rows, and no longer a whole global batch.
Test: `tests/planner/test_statistics.py`.

## Dictionary-encoded lists, and crosses

A batch of Parquet was sized by encoded bytes, so a file of 31 MiB exceeded 2 GiB. A cross was expanded for
8,192 rows before `max_length` applied. Both now decode fewer rows at once, also in `predict`,
and the cross in serving. A truncated batch also retained the array of all its IDs, 648 MiB in the planner's
sample, and the plan sized readers by the IDs after truncation. Test: `tests/data/test_decoded_batch_sizes.py`.

## The restore of many tables

It compared every index entry with every shard in Boolean matrices, of 0.9 GB each for 30,000 tables.
An entry is now compared with the shards of its table, and the peak is 1.39 GiB. Two lookups of a shard
that took linear time are constant. Test: `tests/checkpoint/test_formats.py`.

## Dynamic tables in one process

`validate`, `reference` and `plan` mapped the whole key directory, which Linux refuses beyond its memory
and swap. The mapping now reserves nothing, and expiration, counts and the export visit only buckets that a key
has reached. Test: `tests/reference/test_large_dynamic_tables.py`.

## The message after an OOM kill

`train` said "Signals ended the agent 5 times", or restarted it until the wait timeout. It now compares
the `oom_kill` counter of its cgroup before and after an agent that SIGKILL ended. It names memory, and exits with
75 at once before training, or else at the second kill without a new step. Under `agent`, the supervisor
that started the process has to report the kill. Test: `tests/launcher/test_oom_kills.py`.
