# Cut-off spares blocked half of the members

**Found by** an independent model-run review of the choice of members. Of four members and five spares, four spares
were cut off and two members died. The other two members and a spare could restore the commit, but nothing was
committed in 150 s: each was elected once and resigned, and a cut-off spare stayed coordinator.

**Cause.** `can_continue_in_minority` needed a strict majority of the commit's hosts, although a commit survives the
loss of two.

**Fix.** Without `commit.url`, a coordinator in a minority also stays if it has three ready hosts and all but two of the
commit's. If both sides qualify, the one with the coordinator trains, and the comparisons in etcd fence the other.
With `commit.url` the majority can always restore, so that rule is unchanged.

**Rejected.** Staying with fewer than three hosts: a coordinator that is cut off alone would delay the others.

**Cost.** Three hosts with one of three members keep training, although the larger side could have.

**Tests.** `test_hosts_with_the_commit_train_although_more_spares_are_cut_off` and the next one in
`tests/cluster/test_degraded_members.py`.
