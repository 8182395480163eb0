# A frozen night shifts the sweeps of a dynamic table (open)

Suspected by an independent model-run test, and then reproduced.

**Symptom.** After a frozen night, other keys have expired than without that night. None expires before `ttl_steps`, but one can stay
for almost two sweep periods after that, instead of one.

**Cause.** The load advances a frozen table's timestamps, but a bucket is swept when the shared clock equals its index modulo the period.

**Not fixed.** An exact fix needs a phase for each table in commits, exports and the kernels' rules. No offset of the shared clock suits a frozen and a
trained table with one period. Rebuilding the table when it is unfrozen would keep the bound, but expire other keys than an uninterrupted job.

**Test.** The expected failure of `test_unused_keys_expire_within_one_sweep_period` in `tests/export/test_dynamic_exports.py`.
