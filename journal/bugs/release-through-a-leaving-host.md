# A leaving host missed its release, because its only routes had exited

**Found by** the fault suite, in one of three jobs of the stage `preemptions`, under load.

**Symptom.** Three of four hosts received SIGTERM, and one of them had a broken link to the fourth, which coordinated. All files were handed over. Two hosts
exited, and the third still waited for a coordinator 150 s later. Nothing was lost, but it would have stayed until its notice or the wait timeout ended.

**Cause.** Its heartbeats went through the other two. The coordinator released all three at once, and a release is part of a heartbeat's reply.
Both intermediaries had exited before its next heartbeat.

**Fix.** A heartbeat says whether the coordinator's last reply came through another agent. Such agents are released first, and the others once those have exited or fallen silent.

**Test.** `tests/cluster/test_release_order.py` checks the order. It uses the new field, so it fails on the old source without showing the race. The scenario is `preempt_with_broken_link`.

**Cost.** With such a link, the other leaving hosts stay for one more heartbeat and that agent's exit, or for half of the host timeout if it is killed.
