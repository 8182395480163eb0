# A restore of relocated rows needed every direct link

**Found by** a model that read the project's records.

**Symptom.** With one direct link refused, the restore of three hosts did not finish, although they could read all files through
another host. A link that drops packets makes the same call wait for its timeout of 120 s. This was shown with hosts in one
process: probes find such a link first, unless it breaks after them or the cluster has more than 128 hosts.

**Cause.** The exchange that reassigns the rows used only direct calls.

**Fix.** It pings each host, and uses the router for one that does not answer within 2 s, as reads do.

**Cost.** One more small call per pair of hosts in each of the two exchanges. A link that breaks between the ping and the
message still waits for the timeout.

**Test.** `test_relocated_rows_are_reassigned_without_a_direct_link` in `tests/checkpoint/test_routed_reads.py`.
