# The end of the notice published a head without copies

**Found by** reading `EarlyHandOver`, after an independent model-run test of the control plane had listed a second fault as untested.

**Symptom.** A spare had copied the reported commit and was copying the last one when the three leaving hosts were killed.
The remaining coordinator then published the last commit, which could not be restored. Both of two runs showed it.

**Cause.** A failed copy released the head at once, so that a full disk would not delay it. So did the absence of leaving hosts.

**Fix.** After a failed copy, the head waits until every member has sent a later heartbeat. It also stays withheld while a member is
silent. The loss of that member ends the generation, and the reported commit remains the head.

**Cost.** A failed copy delays the commit by a quarter of the host timeout.

**Tests.** The last two in `tests/checkpoint/test_early_copies.py`.
