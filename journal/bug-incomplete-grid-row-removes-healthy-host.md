# A healthy host of an incomplete grid row was removed

**Found by** an independent model-run test of large clusters.

**Symptom.** Without any fault, one of 65 hosts, or of 17 on the grid route, was named as a link
straggler and removed.

**Cause.** A host of a short last row sends only summaries of about 120 bytes to some relays. Such a
connection is busy for a round trip per summary, so its rate was a tenth of the others. Where they were
half of the connections, the median was one of them.

**Fix.** A connection whose TCP segments are below a quarter of the host's mean has no rate, unless it
is stalled.

**Test.** `test_connections_that_carry_only_summaries_have_no_rate` in
`tests/cluster/test_resource_meter.py`.

**Notes.** The first attempt kept such connections if they had retransmissions, as a sign of loss. The
host was still removed: on a busy machine, 3% of these segments are sent again without any loss. A lossy
link still shows in the connections that carry vectors.

## The connections to the host

**Symptom.** Reruns of the reproduction still removed host 16 of 17 at times, as 4.0 and 4.6 times slower.

**Cause.** A trace of all connections showed that the host's own rates were normal. Hosts 7, 8 and 9, its relays for the
missing columns, send it segments of about 500 bytes, and host 15 of about 400. That is at the limit of the filter above,
so it kept these connections at times. They had about 100 kB/s against their senders' medians of 300 to 600, and were
busy for a third of the time like all others. The host has three rated connections, so two such senders are a majority.

**Fix.** If a table uses the grid, `compute_busy_ratio` limits the slowdown of the hosts of an incomplete row, as for
[hosts with few samples](bug-healthy-host-removed-as-slow-link.md). Another segment limit would fail for other jobs.

**Test.** `test_link_in_an_incomplete_grid_row_is_suspect_only_if_it_is_busy_longer` in
`tests/cluster/test_straggler_decisions.py`. The reproduction passed 3 of 3 runs. With its traffic limited to 400 kbit/s,
host 16 was named after 12 s and penalized after 23 s (one run).

**Cost.** A slow or lossy link in that row is named only if it is busy three times as long as the others. Packet loss
and 65 hosts were not run.
