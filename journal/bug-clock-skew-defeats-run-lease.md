# A fast clock let a second `train` displace the first

Found by an independent model-run test of the recovery.

**Symptom.** With a clock 15 s ahead, the second run took a live lease for expired. The first exited with status 2.

**Cause.** It compared the time in the lease's name with its own clock.

**Fix.** It watches any other lease for 12 s of its own monotonic clock, and is refused if a new name appears.

**Cost.** The first start after a killed run of another state directory always waits 12 s.

**Test.** `test_lease_does_not_depend_on_the_holders_clock`.
