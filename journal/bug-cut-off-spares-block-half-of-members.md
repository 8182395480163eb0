# Cut-off spares block half of the members (open)

**Found by** an independent model-run review of the choice of members. Of four members and five spares, four spares
were cut off and two members died. The other two members and a spare could restore the commit, but nothing was
committed in 150 s: each was elected once and resigned, and a cut-off spare stayed coordinator. With those spares
killed instead, the job continued. No commit is lost.

**Cause.** `can_continue_in_minority` needs a strict majority of the commit's hosts, although a commit survives the
loss of two. `Membership` allows one election by a minority, and one resignation in its favor, for each head, so no
further attempt follows.

**Not fixed,** for lack of time; no fix was attempted. The one to try: let a coordinator in a minority stay whenever its
hosts suffice to restore the commit, and resign if the restoration fails. With two members on each side, both sides
qualify, and only the election in etcd decides between them: that needs a test on a cluster.

**Test.** `test_hosts_with_the_commit_train_although_more_spares_are_cut_off` in
`tests/cluster/test_degraded_members.py`, an expected failure with two members of four. Three are the control.
