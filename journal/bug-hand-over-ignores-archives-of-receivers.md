# A hand-over ignores the archived pieces of its receivers (open)

**Found by** an independent model-run test of [archived pieces](bug-hand-over-archives-needed-pieces.md).

**Symptom.** The commit of a leaving host needs pieces in a remaining host's archive. The leaving host is not released, and `status`
says "pieces are corrupt". None is: its pieces have been copied, and the job resumes from that commit once it has enough hosts.

**Cause.** `CommitCoordinator` counts all archived pieces, and `PieceTransfer` only those of leaving hosts.

**Tried.** The [fix for leaving hosts](bug-leaving-host-drops-archived-pieces.md) leaves this case failing. It was not extended to
receivers, because that would release a host for pieces that `PieceCopier.has_pieces` and the repair do not count.
The receiver must first link them into `commits`, for which a hand-over has no request.

**Test.** `test_hand_over_counts_the_archived_pieces_of_a_receiver` in `tests/checkpoint/test_archived_pieces.py` is expected to fail.
