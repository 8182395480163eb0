# A frozen night expired the keys of a dynamic table

Found by an independent model-run test of 0.5.0.

**Symptom.** A table with `ttl_steps = 100` was frozen for one warm start of 120 steps. The next night lost the vectors of 494 of
5,120 IDs that were in constant use, and of all of them when it also doubled the capacity.

**Cause.** A frozen table records no use, but the clock that all tables share counted the frozen job's steps.

**Fix.** The one function that reads an export's buckets adds that job's steps to the timestamps of each table that it froze. A clock
per table would have needed a new field in every commit and in the kernels, and would not have repaired existing exports. Of several
consecutive frozen nights of 0.5.0, only the last is compensated.

**Cost.** One copy of the frozen tables' buckets at the load. The digest of a warm start from a frozen dynamic table changes.

**Test.** `test_frozen_steps_do_not_age_keys` in `tests/export/test_dynamic_exports.py`.
