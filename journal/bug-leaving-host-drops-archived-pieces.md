# A leaving host was released with archived pieces that a longer history needed

**Found by** an independent model-run test of [archived pieces](bug-hand-over-archives-needed-pieces.md).

**Symptom.** A spare had archived its part of step 422 to take step 20 of another history. A second host of step 422 returned, so
the two could restore it. The spare got a signal and exited after 1 s. Without its disk, step 422 was lost.

**Cause.** `select_incomplete_history` ignored the archives of hosts with another head, so the second host archived its part too.
`PieceTransfer` copied no archived piece.

**Fix.** Both count archived pieces. A hand-over first completes a longer history that needs the archives of leaving hosts, on
the remaining hosts with its head. If that fails, it releases no host.

**Cost.** These copies precede those of the shorter history, which then needs another receiver. Hosts without archives are unaffected.

**Open.** An archive is not copied if the connected hosts cannot restore its history, or none has its head. Two remedies were
considered, and neither was implemented. Holding every host with an archive would block it forever, since archives are never deleted. Copies
in a receiver's `commits` would look like a later commit of its own history, so they need a new request that writes into an archive.

**Tests.** `tests/checkpoint/test_archived_pieces.py`: `test_leaving_host_hands_over_required_archived_pieces` and the three after it.
`test_archived_pieces_are_handed_over_before_their_history_is_restorable` is expected to fail.
