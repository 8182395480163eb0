# Cut-off spares deposed the coordinator of the connected members

**Found by** an independent model-run test of recovery. Three members and four spares reached etcd, but not each
other. After the restart of one member, the coordinator resigned, a spare without files was elected, and nothing
was committed.

**Cause.** Resignation and election counted all agents with a lease.

**Fix** (`rules/resignation.py`). A coordinator in a minority stays while it has most hosts of the commit, all but
two of them, and enough hosts to train; [fewer members can suffice](bug-cut-off-spares-block-half-of-members.md). A coordinator of a majority resigns if the commit is unavailable twice
while enough agents to train are cut off, and its agents then stand last. If the role stays vacant for 1.5 leases,
an agent with a head on its disk needs only two voters. Each new term restarts the wait timeout, so an agent does
each of the last two at most once per head. The comparisons in etcd that fence coordinators are unchanged.

**Rejected.** Counting only the commit's hosts as voters. It needs a new record in etcd, and fails when one of
three members is with the spares: that side can train, and the other two cannot.

**Tests.** The three tests of minorities and majorities in `tests/cluster/test_member_choice.py`, and the scenario
`cut_off_spares` of the fault campaign.
