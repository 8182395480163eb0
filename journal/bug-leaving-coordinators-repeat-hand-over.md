# Leaving coordinators repeated the hand-over every 4 s

**Fixed** by the [replication state machine](replication.md). The text below describes 0.4.1.

**Found by** independent model-run tests of the core and of the cluster.

**Symptom.** The only receiver had `--workers 0`, and a member was cut off. The hand-over succeeded six times in 30 s,
and the leaving agents did not all exit. The commit was restorable after the first.

**Cause.** The leaving coordinator resigned before it released a host. Only another leaving agent could be elected, which did the same.

**Fix.** After a hand-over, it resigns only if a connected agent has workers and no signal, or enough agents to train are cut off.
Otherwise it releases the other hosts and waits.

**Cost.** That coordinator stays until such an agent connects, the cut-off one loses its lease, or the wait timeout expires.

**Test.** `test_leaving_coordinator_without_a_successor_releases_the_other_hosts` in `tests/cluster/test_exit_check.py`.

**Open.** An independent model-run test of this fix showed the same elections with `commit.url`. One host can then train, so one cut-off
host counts as a successor, although it fails `is_reached_by_most`. The decision was reproduced, and no change was tried: the right count depends on
the votes that each candidate needs, and too high a count would keep the role from a host that can continue the job.
`test_one_cut_off_host_is_no_successor_even_if_it_could_train_alone` in the same file is expected to fail.
