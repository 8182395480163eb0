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

**Still open.** Reruns on a busy machine removed the host at times. Four peers send it segments of 400 to 520 bytes,
which the filter sometimes keeps. `test_link_in_an_incomplete_grid_row_is_suspect_only_if_it_is_busy_longer` has the
expected failures. Limiting that row's slowdown by `compute_busy_ratio` passed 3 of 3 runs, but is not reviewed or merged.
