# A host without a micro-batch was removed for a slow link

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
