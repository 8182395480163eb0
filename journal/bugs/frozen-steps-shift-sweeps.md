# A frozen night shifted the sweeps of a dynamic table

Suspected by an independent model-run test, and then reproduced.

**Symptom.** After a frozen night, other keys had expired than without that night. None expired before `ttl_steps`, but one could stay
for almost two sweep periods after that, instead of one.

**Cause.** The load advances a frozen table's timestamps, but a bucket was swept when the shared clock equaled its index modulo the period.

| Option | Verdict |
|---|---|
| An offset of the shared clock | None suits a frozen and a trained table with one period |
| Rebuild the table when it is unfrozen | Keeps the bound, but expires other keys than an uninterrupted job, and each host would hold all buckets |
| Count the frozen steps of each table, and subtract them in its sweeps (chosen) | The same keys expire as without the frozen nights |

**Fix.** `TrainingProgress.frozen_step_counts` is in commits and exports, and is carried over by table name. Of several frozen nights
of 0.5.0, only one that is the warm start is counted.

**Cost.** One subtraction per segment and step. Only the digests of nights after a frozen dynamic table with `ttl_steps` change.

**Tests.** `test_unused_keys_expire_within_one_sweep_period` and `test_frozen_steps_do_not_age_keys` in `tests/export/test_dynamic_exports.py`, and
`test_frozen_night_does_not_change_which_keys_expire` in `tests/cluster/test_dynamic_table_nights.py`.
