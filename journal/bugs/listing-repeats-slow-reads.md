# The listing fetched the input up to 3.3 times

**Found by** an independent model-run test of 0.5.0 with 64 hosts and 11.3 GB of Parquet on two S3 servers.

**Symptom.** Three launches fetched 26, 32 and 37 GB, in 19, 26 and 40 s. The servers need 6.6 s for one copy. The
repeated reads went on after the listing had ended, and delayed the planner's sample by about 4 s.

**Cause.** The coordinator assigned a group again after the host timeout, whether or not its host was reading. A group had
1 GiB, which no host reads in 4 s from a saturated server, and 53 of the 64 hosts were idle. Each repetition slowed the others.

**Fix.** Each request names the groups of which the host has read something since its last one, and that renews their
assignments. A group that advances is assigned again only if most groups have finished and it has taken three times as long
as they did. A host stops reading a group once it has another host's result. See [the design](../design/listing.md#a-saturated-server).

**Cost.** A very slow host delays the listing by three times a group's usual duration, instead of by the host timeout. A
host saves one result per 256 MiB of input instead of per GiB.

**Tests.** `test_group_is_not_assigned_again_while_its_host_reads` and the four tests around it in
`tests/cluster/test_listings.py`.
