# Filling replicas took several times the table's size

**Found by** an independent model-run test of training and the planner.

**Symptom.** With a frozen table of 732 MiB, a host used 2,539 MiB of a planned 1,980.

**Cause.** All rows were published at once. The owner held a copy for each peer, and each host all
frames.

**Fix.** Rows are published in parts of 16 MiB, and the same job uses 1,662 MiB. The planner counts the
owner's list of rows, and the frames of trained replicas.

**Test.** `tests/training/test_replica_fill.py` and `tests/planner/test_planned_memory.py`.

**Cost.** Hosts wait for each other after each part.
