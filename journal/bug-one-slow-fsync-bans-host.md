# One stalled fsync kept a healthy host out for 5 minutes

**Found by** an independent model-run test of recovery. One fsync blocked for 22 s. The host was removed as a
straggler, and stayed out although its disk was fast again.

**Cause.** A penalty ended only by time.

**Fix.** A removed host whose disk had all but stopped (a slowdown of at least 50) writes 4 MiB with an fsync every
host timeout. If that takes at most 0.5 s, its penalty ends after a tenth of its time: 30 s the first time, and
twice as long after each further one. A disk that is merely slow could pass so small a probe, so it keeps the whole
penalty.

**Tests.** `test_penalty_ends_early_for_a_disk_that_only_stalled` and the one after it in
`tests/cluster/test_member_choice.py`.
