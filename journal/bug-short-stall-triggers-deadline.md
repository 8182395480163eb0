# One stalled step ended training long before the deadline

**Found by** an independent model-run test of the control plane.

**Symptom.** After an input outage of 45 s, training stopped 1,742 s before its deadline and published step 493 of 1,000,000.

**Cause.** The reserve for the final evaluation used the mean rate of 32 steps, which included the stalled one.

**Fix.** Heartbeats carry a second rate, which [omits isolated stalls](bug-two-stalls-trigger-deadline.md).

**Failed attempt.** The median step omitted the waits for row groups. The next test published an input-bound job 17 s late.

**Test.** `tests/cluster/test_deadline_reserve.py`.
