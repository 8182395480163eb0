# `max_length` on pooled features made the planner refuse a small job

**Found by** an independent model-run test of training and the planner.

**Symptom.** Tables of 5 MiB were said to need 197 GiB.

**Cause.** Every feature was charged as a padded sequence.

**Fix.** Only sequences are. The planner now also counts the histograms of each evaluated label, by an
estimate from their layout.

**Test.** `tests/planner/test_planned_memory.py`.
