# A hand-over counted pieces by size, and released the intact copies

**Found by** an independent model-run test of the commits.

**Symptom.** One bit was wrong on the one remaining host. The hand-over copied 0 bytes, both other hosts
exited, and the commit failed its checksum.

**Cause.** Copies were verified, but pieces that a host already had were not.

**Fix.** After the copies, the remaining hosts verify enough of their own pieces to read every file. A
corrupt one is replaced. A disk that has had an error reads its new copies back.

**Test.** `test_undetected_corruption_on_the_remaining_hosts_is_replaced` and
`test_disk_that_corrupts_every_copy_does_not_count` in `tests/checkpoint/test_hand_over.py`.

**Notes.** Cost: before a release and the next generation, each remaining host reads about its committed
rows once from its own disk, also if only one host leaves. The copies come first, because the notice may
end.
