# `export` and `verify` of a commit were quadratic in the size of a table

- **Found by** a model's reading of the paths that grow with a job ([size-limits](../design/size-limits.md)).
- **Showed as** 98 times the comparisons for 10 times the rows (31,400 and 320), with groups and chunks made small. It was not timed on a large commit.
  A table of 500 GB has 1,900 groups and at least 240,000 chunks, which is 450 million comparisons in Python.
- **Cause.** The commands restore 256 MiB of rows at a time. Each such group examined every chunk of its tables, and visited every segment.
- **Fix.** Each chunk is assigned once, by bisection, to the groups that it overlaps. A group visits only the segments that have one of its chunks.
- **Cost.** All indices are read before the first group. They were already all read for it, and kept.
- **Test.** `test_the_work_of_verify_is_linear_in_the_rows_of_a_table` in `tests/checkpoint/test_commands.py`.
