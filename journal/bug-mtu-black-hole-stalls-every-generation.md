# A link that dropped only large packets stalled every generation

**Found by** an independent model-run test of network faults. Packets above 1,400 bytes to one of four members were
dropped. Each generation had the same members and ended at the progress timeout. As the coordinator, that host
failed to resign and kept its lease.

**Cause.** Pings were empty. A resignation reads the job's records first, which failed, while the small renewals of
the lease succeeded.

**Fix.** A ping and its reply have 2 KiB. A coordinator resigns if most of its links fail a probe, or if it cannot
read etcd for four host timeouts while its lease is renewed and [another agent can](bug-hand-over-omits-pending-head.md). If it cannot store its resignation, it stops answering
and lets its lease expire.

**Cost.** 4 KiB per ping. With [jumbo frames](bug-jumbo-frames-lost-between-hosts.md) a ping is larger.

**Tests.** `test_probe_finds_a_host_that_receives_only_small_packets` and the two after it in
`tests/cluster/test_member_choice.py`.
