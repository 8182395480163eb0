# One corrupt copy hid the intact one of the same name

**Found by** an independent model-run test of recovery.

**Symptom.** An agent without workers had a corrupt copy. The leaving host's intact piece was never
copied.

**Cause.** A report of corruption has only a name, and the transfer dropped that name at every address.

**Fix.** The transfer tracks pieces by address. A report makes each remaining holder verify its own
copy, and a corrupt one is overwritten.

**Test.** `test_corrupt_copy_does_not_hide_the_intact_one` in `tests/checkpoint/test_hand_over.py`.

**Notes.** A host with a corrupt piece used to stop being a receiver, which cannot work if it is the
only one. It now stops if the same piece is corrupt again after a copy, so the rounds still end.
