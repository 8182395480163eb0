# The lease of a killed run hid its lost head

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** training from step 0 in a new state directory, after the head and the manifest of a killed `train` were deleted.
- **Cause.** The first fix for [moving jobs](bug-moving-job-refuses-others-at-commit-url.md) took any lease file for a move.
- **Fix.** That rule is deleted. A move has its own marker.
- **Test.** `test_lease_of_a_killed_run_hides_no_lost_head`.
