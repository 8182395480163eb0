# Straggler detection ended the coordinator of two hosts

**Found by** an independent model-run test of the core.

**Symptom.** About one in 30 generations of two link-bound hosts began with a `ZeroDivisionError` and status 1, as in 0.4.0.

**Cause.** A host reports rates of 0 until its first sample. With two hosts, its slowdown of 0 was the reference.

**Fix.** The reference is at least 1, as it is for CPUs. The other resources divide through `compute_ratio`.

**Test.** `test_host_without_a_usage_sample_makes_neither_link_of_two_hosts_slow` in `tests/cluster/test_straggler_decisions.py`.
