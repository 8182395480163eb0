# A head was published after the notice of its members had ended

**Found by** the [simulator](../design/replication-simulator.md), with adoption.

**Symptom.** All members were leaving. Their coordinator had copied the reported commit to itself and a spare, and then lost etcd. The spare adopted the generation, and the notice ended during
its own copies. It then published the members' last commit, which no host had, so the job could not restore the reported one either.

**Cause.** A head is published without copies if the remaining hosts lack the stored commit too, since that loses nothing. The successor did not hear its predecessor, which had the missing file.
The copies to such agents did not delay the head, because no leaving host answered any more. The members still counted as connected for a host timeout.

**Fix.** That publication also needs the latest inventory of every member. Otherwise the generation ends, and the stored head stays.

**Cost.** If no copy succeeds and a member does not list its files, the last steps are replayed. Members that disappear between their inventories and the publication are still not noticed.

**Test.** Seed 22843 of `test_membership_schedules_that_once_failed_violate_no_promise` in `tests/replication/simulator/test_simulator.py`.
