# A new, unread key of a config refused a load

**Found by** an independent model-run test of custom models. 0.4.0 loaded these models.

**Symptom.** The config gained `"retry_count": 3` after training, and each earlier export was refused.

**Cause.** A load omitted only the unread paths that training had recorded.

**Fix.** After a difference, `find_changed_constant` analyzes the loaded model and compares again.

**Test.** `test_config_may_gain_an_unread_key` in `tests/models/test_missing_constants.py`.
