# A healthy host was measured as slow

**Common cause.** A rate from little traffic, a missing sample or one stall was taken for a lasting property of the
host.

**Current rule.** A host counts as slow or hung only with evidence that it delays the others, and a penalty for a
stalled disk ends after a probe. See [stragglers.md](../design/stragglers.md) and
[failure-detection.md](../design/failure-detection.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="healthy-host-removed-as-slow-link"></a>

## A host without a micro-batch was removed for a slow link

**Found by** an independent model-run test of the core under faults. Five hosts had equal links of 25 Mbit/s, and the
batch had four micro-batches. The last host was removed as "4 to 7 times slower". 0.4.0 does the same.

**Cause.** A link's rate is its bytes per second with unacknowledged data. That host only serves rows, so its
connections carried a quarter to an eighth of the others' bytes. They were busy about as long, 0.35 against 0.32 of the
time, because such small messages take a round trip at any bandwidth. It delayed nobody.

**Fix** (`compute_busy_ratio`). For a host with less than half the samples of the median host, the slowdown is at most
the factor by which its connections are busy longer than the others. The other hosts keep the rate alone, which also
falls with packet loss.

**Cost.** A slow link of such a host is named only when it takes three times as long as the others for its fewer bytes.

**Test.** `test_link_of_a_host_with_few_samples_is_suspect_only_if_it_is_busy_longer` in
`tests/cluster/test_straggler_decisions.py`.

<a id="incomplete-grid-row-removes-healthy-host"></a>

## A healthy host of an incomplete grid row was removed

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

### The connections to the host

**Symptom.** Reruns of the reproduction still removed host 16 of 17 at times, as 4.0 and 4.6 times slower.

**Cause.** A trace of all connections showed that the host's own rates were normal. Hosts 7, 8 and 9, its relays for the
missing columns, send it segments of about 500 bytes, and host 15 of about 400. That is at the limit of the filter above,
so it kept these connections at times. They had about 100 kB/s against their senders' medians of 300 to 600, and were
busy for a third of the time like all others. The host has three rated connections, so two such senders are a majority.

**Fix.** If a table uses the grid, `compute_busy_ratio` limits the slowdown of the hosts of an incomplete row, as for
[hosts with few samples](#healthy-host-removed-as-slow-link). Another segment limit would fail for other jobs.

**Test.** `test_link_in_an_incomplete_grid_row_is_suspect_only_if_it_is_busy_longer` in
`tests/cluster/test_straggler_decisions.py`. The reproduction passed 3 of 3 runs. With its traffic limited to 400 kbit/s,
host 16 was named after 12 s and penalized after 23 s (one run).

**Cost.** A slow or lossy link in that row is named only if it is busy three times as long as the others. Packet loss
and 65 hosts were not run.

<a id="one-slow-fsync-bans-host"></a>

## One stalled fsync kept a healthy host out for 5 minutes

**Found by** an independent model-run test of recovery. One fsync blocked for 22 s. The host was removed as a
straggler, and stayed out although its disk was fast again.

**Cause.** A penalty ended only by time.

**Fix.** A removed host whose disk had all but stopped (a slowdown of at least 50) writes 4 MiB with an fsync every
host timeout. If that takes at most 0.5 s, its penalty ends after a tenth of its time: 30 s the first time, and
twice as long after each further one. A disk that is merely slow could pass so small a probe, so it keeps the whole
penalty.

**Tests.** `test_penalty_ends_early_for_a_disk_that_only_stalled` and the one after it in
`tests/cluster/test_member_choice.py`.

<a id="starved-worker-killed-as-hung"></a>

## A worker that waited for a core was killed as hung

**Found by** repeating `test_successor_finishes_the_commit_of_a_killed_coordinator`, which had failed once under load,
with five clusters on 3 cores. Two of 41 shortened runs failed.

**Symptom.** "A worker task has run for 4.8 s without using the CPU" ended the generation in its first step, so the
successor had nothing to adopt. In one run it ended the next two generations too. No result was wrong.

**Cause.** The watchdog took less than 1% of a core for a blocked worker. Workers run at nice 10, so about ten busy
processes per core leave them less than that, and the first step has tasks that are longer than a time slice.

**Fix.** No worker counts as hung while one of the host's workers is runnable at two consecutive checks. One check would
also match idle workers, which poll ten times a second.

**Test.** `tests/cluster/test_hung_workers.py`. We also ran `train` with its workers on a core beside three loops at
nice -10. It had this false recovery in 2 of 2 runs before the fix, and in 0 of 2 after it, with first steps of 6 and 7 s.

**Wrong guess.** The test's name suggested a race in the adoption. Starving a worker in later steps showed nothing,
since each of its time slices finished a task.

**Cost.** On an overloaded host, a blocked worker can be found some seconds later, and at worst by the progress timeout.
That timeout also ends the generation of a worker that never gets a core.

<a id="two-hosts-crash-straggler-detection"></a>

## Straggler detection ended the coordinator of two hosts

**Found by** an independent model-run test of the core.

**Symptom.** About one in 30 generations of two link-bound hosts began with a `ZeroDivisionError` and status 1, as in 0.4.0.

**Cause.** A host reports rates of 0 until its first sample. With two hosts, its slowdown of 0 was the reference.

**Fix.** The reference is at least 1, as it is for CPUs. The other resources divide through `compute_ratio`.

**Test.** `test_host_without_a_usage_sample_makes_neither_link_of_two_hosts_slow` in `tests/cluster/test_straggler_decisions.py`.
