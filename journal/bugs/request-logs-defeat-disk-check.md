# The disk check predicted almost no new rows for a log of requests

An independent model-run test of 0.5.0 found it. With 50 consecutive samples per user, `plan` predicted
22 MiB of commits for a job that stored 264 MiB. On a disk of 150 MiB it was accepted, and committed nothing.

The planner extrapolated distinct rows from those that its sample had looked up exactly once. That
assumes independent samples, and the rows of a request are looked up several times. It now counts the
rows that occur in exactly one of the sample's 16 runs, which are far apart in the input.

For requests of 1 and of 50 samples, the estimate is within 20% at 37 times the sample. The cost: if
an ID lasts longer than a run of 1,024 samples, its table's rows are overestimated, by a factor of 4 for 3,000.
Test: `test_rows_of_a_request_log_are_not_underestimated` in `tests/planner/test_statistics.py`.
