# A renamed job was refused at a recovery

**Found by** reading the code, and then reproduced. Only unreleased code had it.

**Symptom.** A job on a table was resumed under a new `training.run_name`, and accepted. Rows were appended, a worker crashed,
and the job exited with 2: "training.run_name differs from that of the job's commit".

**Cause.** Each generation compares the name with that of the latest commit, which had the old one until the first interval ended.

**Fix.** A generation whose name differs from the commit's begins with a commit. A fault before that commit still repeats the check,
like a launch at that time.

**Test.** `test_accepted_name_is_not_refused_at_a_recovery` in `tests/cluster/test_table_nights.py`.

**Cost.** One commit without rows for each rename.
