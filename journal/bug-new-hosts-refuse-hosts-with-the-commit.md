# More new hosts with other settings refused the hosts with the commit

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with the decision
function only: at a restart, four new hosts with other settings refused the three members.

**Cause.** `find_refusal` ranked the size of a group above its heads.

**Fix.** A group in which at least three hosts, and more than half as many as made the commit, have a head ranks above a
larger one. Only heads [of the stored history](bug-leftover-hosts-refuse-resumed-job.md) count.

**Rejected.** Ranking any head first. One disk of an earlier run would then block or refuse a new cluster. So the hosts of
a job of one or two can still be outnumbered. They exit with status 2, and keep their files.

**Test.** `test_more_new_hosts_do_not_refuse_those_with_the_commit` in `tests/cluster/test_degraded_members.py`.
