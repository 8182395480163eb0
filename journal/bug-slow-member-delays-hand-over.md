# One slow member delayed the hand-over beyond the notice

**Found by** an independent model-run test of the core. 0.4.0 has it too.

**Symptom.** The link of one of four members lost 30% of its packets, or fell from 100 to 5 Mbit/s. The other
three got SIGTERM, and were deleted 30 s later. A healthy spare had copied nothing, so the reported commit was lost.

**Cause.** The copies began only after the last commit, which has no time limit while it advances. They then
waited for the slow host, because the detection of stragglers had not yet reported it.

**Fix.** `EarlyHandOver` copies the reported commit once the last one is overdue, while the generation continues.
A later commit would delete those copies, so its head is published only after its files have been copied too.
In the first stage, `PieceTransfer` stops waiting for a receiver once the finished ones could have made all copies.

A time limit on the last commit was rejected: whenever the prediction is too low, it discards finished steps.

**Cost.** An overdue commit shares its links with the copies, and is reported later. If the notice ends in
that time, the job resumes from the previous commit. A coordinator that is elected meanwhile starts again, and keeps
the complete pieces.

**Tests.** `tests/cluster/test_early_hand_over.py`, and
`test_fast_receiver_replaces_a_slow_one_that_was_not_reported` in `tests/checkpoint/test_hand_over_storage.py`.
