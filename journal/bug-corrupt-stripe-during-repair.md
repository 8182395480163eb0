# A repair looped forever over a corrupt stripe

**Found by** an independent model-run test of the commits.

**Symptom.** A stripe was truncated while a repair ran. It was rebuilt over 1,000 times, and nothing was
committed.

**Cause.** The report of its name hid each rebuilt stripe too, and every round counted as progress.

**Fix.** Pieces are [tracked by address](bug-corrupt-copy-hides-intact-copy.md). Each round either adds
a copy or removes a piece, a source or a receiver.

**Test.** `test_repair_ends_if_a_stripe_is_found_corrupt_while_it_runs` in
`tests/checkpoint/test_late_corruption.py`.

**Notes.** A truncated piece without another copy also counted as present in the repaired file. Sizes
are now compared.
