# Slow copies withhold the last commit (open)

**Found by** an independent model-run test of the control plane.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. The last commit was written after 7 to 14 s,
but not published. Its steps were replayed although all disks were kept. No reported commit was lost.

**Cause.** The head waits for [the early copies](bug-slow-member-delays-hand-over.md) without a timeout.

**Not fixed,** unless [another agent joins](bug-early-hand-over-ignores-replacement.md). A published head replaces its predecessor,
and usually needs most of that commit's files besides its own. The agents know neither the length of the notice nor whether the disks are kept.

| Option | Why it was rejected |
|---|---|
| A timeout | For each value, a notice can end after the copies of the reported commit and before those of the next. [That lost the model](bug-withheld-head-published-after-notice.md) in a real run |
| Publish while the reported commit has no complete copy | The same loss, since that copy may still finish within the notice |
| Store a tentative head, which a restore uses only if it is complete | Not built. It changes the commit point and the format |

**Test.** The expected failure `test_endless_copy_does_not_withhold_the_last_commit` in `tests/cluster/test_early_hand_over.py`.
