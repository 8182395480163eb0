# The upgrade defeated the rollback of a code change without steps

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.4.0 published new model code with `training.max_steps = 0`, and `rollback` of this release withdrew it. Its retry
published it again, with status 0. A night that 0.4.0 had begun from it was resumed and published too.

**Cause.** The digest stays published, so only a marker with the definition hash recorded the rollback. The retry records more
constants than 0.4.0 and has another hash. The night's commit had no definition hash for its warm start, which thus matched
the restored model.

**Fix.** The rollback of such an export adds a marker of what both releases record alike: the training hash, `model.raw_outputs`
and the outputs on the first two fixed inputs. A corrected constant that changes these outputs is still published. One that does not
needs `shardembed export`. A resumed job reads its warm start's definition from the stored index with its `warm_start_id`.

**What remains.** For earlier ancestors, 0.4.0 recorded neither an export ID nor a definition, and a deleted index cannot be read.
The training hash is no substitute: it is equal after a change of constants, and differs between two exports of one model.
The README lists this.

**Test.** `tests/export/test_released_code_change.py`, with an expected failure for an indirect descendant.
