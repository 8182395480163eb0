# Many unread paths made starts and loads slow

**Found by** an independent model-run test of custom models.

**Symptom.** With 600 layers that store one config of 300 keys, two steps of `train` took 190 s, and `predict` 94 s.

**Cause.** `remove_unread_children` scanned all 180,000 unread paths for each value.

**Fix.** It looks the value up in a set of their parents. The commands take 23 s and 10 s. The record still lists each path,
so this model's index has 8.4 MB.

**Test.** `test_removal_iterates_over_the_unread_paths_once` in `tests/models/test_unread_values.py`.
