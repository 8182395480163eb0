# After a signal to all hosts, the last commit lacked the repair of an earlier loss

**Found by** reading the hand-over, and reproduced with in-process hosts.

**Symptom.** One of 5 hosts was lost, and the other four got SIGTERM before the next commit. Their disks did not tolerate two losses.

**Cause.** A leaving agent refuses copies, also those of a commit's repair.

**Fix.** If all connected agents are leaving and the last commit is not redundant, its members copy the missing pieces by
name before the outcome is published, also while they wait for the lost host. An agent without a signal cancels that, since the hand-over needs the links.

**Test.** `tests/checkpoint/test_final_repair.py` and `tests/cluster/test_exit_repair.py`. They replace an expected failure that demanded the repair inside the commit.

**Notes.** Accepting the copies inside the commit was rejected: a repair can outlast the notice, and would delay both the
last steps and a hand-over. My first version needed the coordinator's own last generation. The test on real agents failed: signals arrive
milliseconds apart, so the coordinator often resigns first. Cost: such agents exit later, by the time of the repair.
