# A config's cache hid a number that became None

**Found by** an independent model-run test of custom models. 0.4.0 has it too.

**Symptom.** `history_limit` changed from 5 to `null` in a config with a `cached_property`. `predict` exited with 0, and the AUC fell
from 0.897 to 0.679.

**Cause.** A load exempted the whole attribute once a pass had changed any part of it.

**Fix.** `may_share_cache` ignores a cache that belongs to one instance, since the record is of a new instance.

**Test.** `test_cache_of_a_config_does_not_hide_its_missing_number` in `tests/models/test_missing_constants.py`.

**Open.** A module-level cache [still hides it](bug-null-constant.md).
