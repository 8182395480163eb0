# A coordinator with broken links left out the healthy hosts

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
