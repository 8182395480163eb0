# A lazily filled cache refused the load of an unchanged model

**Found by** an independent model-run test of custom models. The [check for missing constants](bug-null-constant.md) caused it, after 0.4.0.

**Symptom.** `predict` exited with 2 for a module-level layer with `if self.decay is None: self.decay = ...` in an export of 0.4.0,
and for a copied or shared config with a `cached_property` in a new export.

**Cause.** The recorded instance is built after passes, so it can share or copy a filled cache. A load refused each path that only one
side had, and its search for caches missed reassigned attributes, copies, and models that need full sequences.

**Fix.** Only missing numbers count, and none in a record of 0.4.0. They are accepted too if `may_share_cache` finds that a pass
changes shared state, or cannot run one. A number attribute that is `None` is refused and no longer restored: restoring a cache's
length without its tensor broke the forward pass.

**Test.** `test_load_accepts_a_cache_that_training_filled` in `tests/models/test_missing_constants.py`.

**Cost.** A load again accepts [some changed constants](bug-null-constant.md), as 0.4.0 did.
