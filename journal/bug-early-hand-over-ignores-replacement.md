# A slow hand-over ignores a new agent, and withholds the last commit (open)

**Found by** an independent model-run test of the control plane.

**Symptom.** Three of four members got a notice of 30 s, and the fourth had a slow link. An agent that was ready after 9 s
got no file, and the reported commit was lost with the leaving disks. If they were kept, only the steps of the last commit were lost.

**Cause.** A transfer has fixed receivers. Since [the early copies](bug-slow-member-delays-hand-over.md), the next head waits for them.

**Not fixed,** for lack of time. The wait stays, because a head that is published without copies can lose a reported commit.

**Tests.** The two expected failures in `tests/cluster/test_early_hand_over.py`.
