# The coordinator was not on the side that could train

**Common cause.** Election and resignation counted agents, regardless of which side of a partition had the commit, the
storage or a possible successor.

**Current rule.** A coordinator in a minority stays only while its side can continue the job, and a leaving one resigns
only to a candidate that has proven its reachability. See
[coordination.md](../design/coordination.md#who-may-replace-the-coordinator) and
[replication.md](../design/replication.md#resignation).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="coordinator-without-etcd-blocks-job-end"></a>

## A coordinator without etcd delayed the end of the job

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator lost its links to etcd while it published the model. The other agents reached etcd, but elected
no successor and did not exit.

**Cause.** While it retries the write of the outcome, for up to the wait timeout, the coordinator does not rebuild its heartbeat
replies. They kept `has_lease`, with which agents do not read the store.

**Fix.** It updates `has_lease` after each failed attempt. A successor then ends the job, as after a crash at that point.

**Test.** `tests/cluster/test_outcome_failover.py`.

<a id="cut-off-spares-block-half-of-members"></a>

## Cut-off spares blocked half of the members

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

<a id="cut-off-spares-depose-coordinator"></a>

## Cut-off spares deposed the coordinator of the connected members

**Found by** an independent model-run test of recovery. Three members and four spares reached etcd, but not each
other. After the restart of one member, the coordinator resigned, a spare without files was elected, and nothing
was committed.

**Cause.** Resignation and election counted all agents with a lease.

**Fix** (`rules/resignation.py`). A coordinator in a minority stays while it has most hosts of the commit, all but
two of them, and enough hosts to train; [fewer members can suffice](#cut-off-spares-block-half-of-members). A coordinator of a majority resigns if the commit is unavailable twice
while enough agents to train are cut off, and its agents then stand last. If the role stays vacant for 1.5 leases,
an agent with a head on its disk needs only two voters. Each new term restarts the wait timeout, so an agent does
each of the last two at most once per head. The comparisons in etcd that fence coordinators are unchanged.

**Rejected.** Counting only the commit's hosts as voters. It needs a new record in etcd, and fails when one of
three members is with the spares: that side can train, and the other two cannot.

**Tests.** The three tests of minorities and majorities in `tests/cluster/test_member_choice.py`, and the scenario
`cut_off_spares` of the fault campaign.

<a id="leaving-coordinators-repeat-hand-over"></a>

## Leaving coordinators repeated the hand-over every 4 s

**Fixed** by the [replication state machine](../design/replication.md). The text below describes 0.4.1.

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

<a id="minority-resigns-until-no-election-is-left"></a>

## A minority with the commit could resign until it had no election left

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with the decision
function only. On a cluster with cut-off spares and an input outage of 150 s, the job recovered without the second rule
below: after repeated storage failures a generation begins with a commit, and a new head allows another election.

**Cause.** A coordinator in a minority [resigns after three failures](#minority-without-storage-keeps-coordinator),
also in an outage of both sides. But a minority elects each agent only once for each head.

**Fix** (`can_continue_in_minority`). Without `commit.url` it stays despite such failures if it has three of the commit's
hosts, since the other side cannot restore then. It also stays if a minority has elected it at the current head, since
the other side has had its turn. It still resigns if the commit is unavailable.

**Test.** `test_failing_minority_stays_if_the_other_side_cannot_restore` in `tests/cluster/test_degraded_members.py`.

<a id="minority-with-one-member-blocks-majority"></a>

## One member and two spares without the input kept the coordinator

**Found by** an independent model-run review of the cluster's fixes. The other side of the partition had two members, two
spares and the input, and committed only after three progress timeouts.

**Cause.** [A minority stayed](#cut-off-spares-block-half-of-members) whenever it could restore the commit, also if
the other side could.

**Fix** (`select_competing_members`). It resigns if at least as many of the commit's hosts are cut off and hold a lease as
are connected, unless a minority has elected it at this head. It first waits until they have been silent for two host
timeouts, since a lost host has a lease for one.

**Cost.** The job pauses for those 8 s and an election, even if the minority has the input. If only the minority has it,
the larger side keeps the role, as in 0.4.0.

**Test.** `test_minority_resigns_if_as_many_members_are_cut_off` in `tests/cluster/test_common_faults.py`.

<a id="minority-with-one-member-cannot-publish"></a>

## One member and two spares without the output kept the coordinator

**Found by** an independent model-run review of the cluster's fixes. The other side of the partition had two members, two
spares and the output, and did not publish the model.

The cause, the fix, the cost and the test are those of [the same partition without the input](#minority-with-one-member-blocks-majority).

<a id="minority-without-storage-keeps-coordinator"></a>

## A minority without storage kept the coordinator

**Found by** an independent model-run review of the fixes to the choice of members. With `commit.url`, two of three
members were cut off from the other three hosts and from the input in S3. They restarted a failing generation every
17 s, while the other side could have trained, as it does in 0.4.0.

**Cause.** The fix for [cut-off spares](#cut-off-spares-depose-coordinator) let a minority keep the role unless
the commit was unavailable. Storage failures and stalls did not count, and no connected host had a working storage
check to compare with.

**Fix** (`can_continue_in_minority`). A coordinator in a minority also resigns after three failed generations of any
kind without a commit of a new step.

**Cost.** The majority takes over only after those three failures: after 59 s in one run of the review's
case (`--progress-timeout 20`), against 17 s in 0.4.0. Resigning at the first failure was rejected: with
`commit.url`, a majority that lacks the storage never gives the role back. Without `commit.url`, a minority
[often stays](#minority-resigns-until-no-election-is-left).

**Test.** `test_coordinator_of_a_minority_resigns_after_three_failures_without_a_commit` in
`tests/cluster/test_minority_coordinator.py`.

<a id="resignation-precedes-its-notice"></a>

## A cut-off spare was elected again before the members had their turn

**Found by** the fault campaign's scenario `cut_off_spares`, in one of three runs on a loaded machine.

**Symptom.** A cut-off spare resigned because it could not restore the commit, and was elected again 4.1 s later. It
resigns only once per head, so the three members with the commit did not train for 150 s.

**Cause.** Inferred from the times in the event log. Agents learn from heartbeat responses that a minority elects
first. Both attempts to restore failed within 0.13 s, less than one heartbeat interval, so the coordinator resigned
before its own agent had that notice.

**Fix.** Such a resignation is delayed by a quarter of the host timeout, during which the responses carry the notice.

**Test.** `tests/cluster/test_resignation_notice.py` covers the rule, and the scenario the whole sequence. No test forces
the race itself.

**Cost.** The members of such a partition resume 1 s later.
