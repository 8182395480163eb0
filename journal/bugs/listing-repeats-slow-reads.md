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

## Requests that took longer than the host timeout

**Found by** a second independent model-run test. Four hosts listed 333 MB from a server at 100 Mbit/s in 53 to 61 s, and fetched 1.85 to 2.16 times the input.

**Cause.** A read counted only when its request of up to 8 MiB was complete. A host's 8 requests share its link and end together, so below 16 MiB/s it seemed silent for 4 s.

**Fix.** Each 256 KiB of a reply counts. The same case took 35 s and fetched 1.23 times the input in two runs. The second traced the assignments, and each group had one. The other 0.23 were not traced;
the footers and the planner's sample are read meanwhile. Below 0.5 MiB/s per host, a group can still be assigned twice.

| Reading 1 GiB from a local server, on a loaded machine | CPU seconds |
|---|---|
| Whole replies | 1.8 to 2.4 |
| Blocks of 128 KiB, joined; in a `BytesIO` | 4.1 to 4.4; 3.1 to 4.2 |
| **Blocks of 256 KiB in a `BytesIO`** | 1.9 and 3.0, beside 1.8 and 2.4 for whole replies |

**Test.** `test_read_reports_progress_before_its_reply_is_complete` in `tests/data/test_s3_input.py`.
