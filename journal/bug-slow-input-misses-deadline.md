# An input-bound job missed its deadline

**Found by** an independent model-run test of the control plane.

**Symptom.** The model was published 17 s late. No release had this bug.

**Cause.** The median step omits the periodic waits for row groups.

**Fix.** The reserve [counts periodic waits](bug-two-stalls-trigger-deadline.md).

**Test.** The periodic cases in `tests/cluster/test_deadline_reserve.py`.
