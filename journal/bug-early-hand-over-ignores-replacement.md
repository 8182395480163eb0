# A slow hand-over ignored an agent that joined during it

**Found by** an independent model-run test of the control plane.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. An agent that was ready after 9 s
got no file, and the reported commit was lost with the leaving disks. The early and the ordinary hand-over both did this.

**Cause.** A transfer has fixed receivers.

**Fix.** `HedgedCopies` lets another agent copy the missing pieces too, while the first transfer continues. If it finishes first,
the early hand-over goes on to the next commit, and the ordinary one starts again with all agents.

A restart at each join was rejected: it cancels the unfinished pieces, so flapping agents could prevent every copy. A hedge
sends no copy request to the other receivers, and causes a restart only if its own copies have made the commit readable.

**Cost.** Up to two more agents read from the leaving hosts. Each starts half a host timeout, plus the predicted transfer
of one host's rows, after the previous one.

**Tests.** `tests/checkpoint/test_hedged_copies.py`. Its first test replaces an expected failure that inspected a mock's arguments.
