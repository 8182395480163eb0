# Connectivity was assumed to be all or nothing

**Common cause.** Calls used only direct links, and probes blamed a host for a link, or passed because their packets
were small.

**Current rule.** Control calls and reads of commit files fall back to another host. Probes use full frames, and members
are chosen from the graph of working links. See [control-plane.md](../design/control-plane.md#broken-links).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="broken-links-of-new-hosts-block-all-joins"></a>

## Two new hosts that could not reach one member blocked all joins

**Found by** an independent model-run test of large clusters. A third new host without any fault never joined.

**Cause.** The member had the most broken links, so the probe [selected
it](#unused-broken-link-blocks-all-joins), without effect.

**Fix.** For a broken link between a member and a joining host, the joining host is left out.

**Test.** `test_broken_link_before_a_join_never_selects_a_running_member` in `tests/cluster/test_member_choice.py`.

<a id="coordinator-cannot-read-manifest-through-detour"></a>

## A dedicated coordinator could not read the manifest that it wrote

**Found by** an independent model-run test of faults under load.

**Symptom.** It reached the first three members only through other hosts. Commits continued, but no
recovery found the manifest.

**Cause.** The manifest was written through the router and read directly.

**Fix.** All reads of commit files [fall back to the router](#partial-partition-blocks-restore).

**Test.** The case "the manifest" in `tests/checkpoint/test_routed_reads.py`.

<a id="cut-off-coordinator-excludes-healthy-hosts"></a>

## A coordinator with broken links left out the healthy hosts

**Found by** an independent model-run test of the core under faults. With `commit.url`, the coordinator lost its links
to four of five other hosts. Two hosts trained for as long as the links were broken. 0.4.0 does the same.

**Causes.** The search for a detour and the pings did not fit into the timeout of a probe's call. The four hosts
counted as failed, so their broken links did not count against the coordinator. Once two hosts trained, each joining
host yielded to the member.

**Fixes.** A first one remembered a detour for the next probe, and the original script passed with it. But that search
tries three random intermediaries, and can miss the only working one. Now an agent that has answered another's ping is
asked again in the same probe, through that agent. And a generation stops if the removal of members with broken links
gives at least two more hosts than leaving out the joining ones.

**Cost.** A probe takes up to one more call if an agent answers pings but not the coordinator. A dead host adds nothing.

**Tests.** `test_probe_blames_a_coordinator_that_reaches_most_hosts_only_through_another` in
`tests/cluster/test_degraded_members.py`, and `test_member_that_keeps_out_most_hosts_is_replaced_by_them` in
`tests/cluster/test_member_choice.py`.

<a id="greedy-exclusion-leaves-too-few-hosts"></a>

## Four broken links stopped five hosts, of which three were connected

**Found by** an independent model-run test of network faults. With the links a-b, b-c, c-d and d-e broken, the job
waited with "2 hosts can train" for as long as they were broken.

**Cause.** The greedy choice of hosts to leave out has a fixed tie-break, and left out c, and then two more.

**Fix.** If it leaves fewer than three hosts, an exact search looks for three connected ones and extends them.
While too few hosts can train, those with broken links end their back-offs together, so that one probe sees all
choices. Suspected pairs that pass a probe are now forgotten: above 128 hosts, they used up the 32 pings for such
pairs.

**A second cause** showed in a later rerun on a busy machine. The coordinator b reaches c only through e. The router tries
one intermediary every 0.75 s, and c then waits 1.5 s for its broken links, so the call of 3 s succeeded only if e was
tried first. Otherwise c counted as failed, no three hosts remained, and the router had learned nothing. Now a host that
fails a probe gets an empty call in the background, whose route the next probe uses
(`test_probe_looks_for_a_detour_to_a_host_that_did_not_answer` in `tests/cluster/test_degraded_members.py`).
The recovery took 10 to 96 s in 11 runs and more than 150 s in one. With the fix it took 12 to 18 s in 6 runs.

**Tests.** `test_three_connected_hosts_are_found_whenever_they_exist`, which compares 1,200 random graphs with an
exhaustive search, and the tests of back-offs and suspected pairs in `tests/cluster/test_member_choice.py`.

<a id="hand-over-with-one-broken-link"></a>

## One broken link failed a hand-over for good

**Found by** an independent model-run test of the commits.

**Symptom.** The spare could not reach one of three leaving hosts, each of which had every file. Each
attempt failed, and the commit was lost.

**Cause.** A copy used only the direct link, and its failure was blamed on the receiver. The next
attempt chose the same source.

**Fix.** A receiver pings each source, and reads through another host if it gets no reply. If that fails
too, it names the source, and the next plan uses other pieces.

**Test.** `test_broken_link_to_a_source_is_avoided` and
`test_only_source_without_a_route_fails_the_hand_over` in `tests/checkpoint/test_hand_over.py`.

**Notes.** Routing every copy was rejected: a remembered detour sends each block twice. Cost: stalled
copies end after 25 s instead of 15 s, so that a read's own timeout comes first and names its source.

<a id="jumbo-frames-lost-between-hosts"></a>

## A link that dropped only jumbo frames stalled every generation

**Found by** an independent model-run review of the choice of members, by reading. It was reproduced with four hosts at an
MTU of 9,000, of which one lost packets above 8,950 bytes, as behind a tunnel. All exited with 75 at the wait timeout.

**Cause.** The [ping of 2 KiB](#mtu-black-hole-stalls-every-generation) passed.

**Fix** (`build_ping_payload`). A ping has the largest MTU of the host's interfaces, between 2 and 9 KiB.

**Rejected.** 9 KiB everywhere. That is seven packets on Ethernet, and on a saturated link a loss among them could make a
slow host look dead.

**Not detected.** A path that drops only packets above 9 KiB, as InfiniBand's connected mode could.

**Test.** `test_ping_fills_a_frame_of_the_network` in `tests/cluster/test_degraded_members.py`.

<a id="mtu-black-hole-stalls-every-generation"></a>

## A link that dropped only large packets stalled every generation

**Found by** an independent model-run test of network faults. Packets above 1,400 bytes to one of four members were
dropped. Each generation had the same members and ended at the progress timeout. As the coordinator, that host
failed to resign and kept its lease.

**Cause.** Pings were empty. A resignation reads the job's records first, which failed, while the small renewals of
the lease succeeded.

**Fix.** A ping and its reply have 2 KiB. A coordinator resigns if most of its links fail a probe, or if it cannot
read etcd for four host timeouts while its lease is renewed and [another agent can](competing-copy-requests.md#hand-over-omits-pending-head). If it cannot store its resignation, it stops answering
and lets its lease expire.

**Cost.** 4 KiB per ping. With [jumbo frames](#jumbo-frames-lost-between-hosts) a ping is larger.

**Tests.** `test_probe_finds_a_host_that_receives_only_small_packets` and the two after it in
`tests/cluster/test_member_choice.py`.

<a id="only-holder-behind-broken-link"></a>

## One broken link to the only holder stalled every generation

**Found by** an independent model-run test of recovery.

**Symptom.** One of three new hosts could not reach the old agent that served the commit. Eight
generations failed in 150 s.

**Cause.** Restores read only over direct links, and probes cover only members.

**Fix.** All reads of commit files [fall back to the router](#partial-partition-blocks-restore).

**Test.** The case "the only holder" in `tests/checkpoint/test_routed_reads.py`.

<a id="partial-partition-blocks-restore"></a>

## Broken links between two racks blocked every restore

**Found by** an independent model-run test of large clusters.

**Symptom.** Three of nine hosts could not reach three others. One group was left out, and the other
could not read its files.

**Cause.** Restores read only over direct links, and one rack has all pieces of a file.

**Fix.** A host whose direct read fails is read through another host, as a last resort. A call with a
timeout of 20 s or more tries 16 intermediaries, and a failed direct attempt no longer erases the known
detour.

**Test.** `tests/checkpoint/test_routed_reads.py`;
`test_long_call_finds_the_only_working_intermediary_among_many` in `tests/transport/test_routing.py`.

**Notes.** Three intermediaries are too few: in that partition all three are useless in 4 of 35 samples.
The same cause blocked a restore after two lost hosts and one broken link, which the test also shows.

<a id="relocated-restore-waits-for-broken-link"></a>

## A restore of relocated rows needed every direct link

**Found by** a model that read the project's records.

**Symptom.** With one direct link refused, the restore of three hosts did not finish, although they could read all files through
another host. A link that drops packets makes the same call wait for its timeout of 120 s. This was shown with hosts in one
process: probes find such a link first, unless it breaks after them or the cluster has more than 128 hosts.

**Cause.** The exchange that reassigns the rows used only direct calls.

**Fix.** It pings each host, and uses the router for one that does not answer within 2 s, as reads do.

**Cost.** One more small call per pair of hosts in each of the two exchanges. A link that breaks between the ping and the
message still waits for the timeout.

**Test.** `test_relocated_rows_are_reassigned_without_a_direct_link` in `tests/checkpoint/test_routed_reads.py`.

<a id="unused-broken-link-blocks-all-joins"></a>

## A broken link that no step used kept every host from joining

**Found by** an independent model-run test of large clusters. On the grid route, one link between two members broke
and training continued. A healthy new host then stayed a spare, and nothing named the link.

**Cause.** The probe before a join selected a running member for a back-off, which has no effect on it. The
coordinator alternated between the probe and the exclusion.

**Fix** (`rules/joins.py`). The job stops at a commit, and the next generation has the new hosts and lacks one of
the pair. If that would cost more members than it adds, the new hosts stay spares. `status` and a `waiting` event
name the link of every host that a probe leaves out.

**Cost.** Such a join has no preload.

**Tests.** `test_broken_link_before_a_join_never_selects_a_running_member` and the one after it in
`tests/cluster/test_member_choice.py`.
