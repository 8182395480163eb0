# A minority with the commit could resign until it had no election left

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with the decision
function only. On a cluster with cut-off spares and an input outage of 150 s, the job recovered without the second rule
below: after repeated storage failures a generation begins with a commit, and a new head allows another election.

**Cause.** A coordinator in a minority [resigns after three failures](bug-minority-without-storage-keeps-coordinator.md),
also in an outage of both sides. But a minority elects each agent only once for each head.

**Fix** (`can_continue_in_minority`). Without `commit.url` it stays despite such failures if it has three of the commit's
hosts, since the other side cannot restore then. It also stays if a minority has elected it at the current head, since
the other side has had its turn. It still resigns if the commit is unavailable.

**Test.** `test_failing_minority_stays_if_the_other_side_cannot_restore` in `tests/cluster/test_degraded_members.py`.
