# The first commit after a running host lost its pieces was not redundant

**Found by** an independent model-run test of the commits.

**Symptom.** The files of one host were deleted while it ran. The next commit was unrestorable after two
more losses.

**Cause.** The coordinator learned of the loss from the commit's parts, but repaired only if the
previous commit had been degraded, and never a file with a corrupt piece.

**Fix.** It repairs by copies before it writes the manifest whenever a part reports a piece, also on two
hosts.

**Test.** `test_first_commit_after_a_running_host_lost_its_pieces_is_redundant` in
`tests/checkpoint/test_late_corruption.py`.

**Notes.** Sending the names to the writers in heartbeats was rejected: a loss that the commit's own
size check finds would come too late. Cost: that commit waits for the copies.
