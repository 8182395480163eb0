# The repair after a signal to all hosts waited for a blocked disk

**Found by** a model's reading of the rules, and reproduced with in-process hosts.

**Symptom.** The copies that were planned for a member with a blocked disk went to no other member until they timed out.

**Cause.** Only the hand-over told its `PieceTransfer` about blocked disks.

**Fix.** `FinalRepair` does so too.

**Test.** `test_member_with_a_blocked_disk_does_not_delay_the_repair` in `tests/checkpoint/test_final_repair.py`.
