# The early hand-over was not repeated after its receiver was lost

**Found by** an independent model-run test of the cluster's fixes.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. A spare copied the reported commit and
was then lost with its disk. Its replacement got no file, and the commit was lost with the leaving disks.

**Cause.** A successful attempt stayed current until the head or the leaving hosts changed.

**Fix.** `Attempt.holder_ids` has the receivers of the successful attempts and hedges. If one is no receiver any more,
the copies start again with the reported commit, and a later head waits for its own copies.

**Cost.** That restart cancels the unfinished copies of the later head, even if the lost agent had no piece.

**Test.** `test_early_hand_over_is_repeated_after_its_receiver_is_lost` in `tests/checkpoint/test_hedged_copies.py`.
