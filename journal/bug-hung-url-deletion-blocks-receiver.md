# A hung deletion at `commit.url` blocked a receiver

**Found by** a test that was written for this suspicion.

**Symptom.** While a deletion at the URL hung, a hand-over to the coordinator took 25 s instead of 1 s.

**Cause.** A receiver first waits for its pending deletions, and one thread made those on its disk and those at the URL.

**Fix.** Each has its own thread, and a receiver waits only for its disk. A deletion at the URL removes no file of the head or of a later one.

**Test.** `test_hung_deletion_at_the_url_does_not_block_a_receiver` in `tests/checkpoint/test_hand_over_storage.py`.
