# An agent with a longer `--host-timeout` was lost again and again

**Found by** a model that read the coordinator's rules, as a suspicion.

**Symptom.** Three agents had the default of 4 s, and a fourth had 120 s. It was removed and joined again every few seconds:
12 generations in about 30 s, without a fault. With 60 s it stayed.

**Cause.** An agent sent 20 heartbeats per its own timeout, and the coordinator judged them by its own.

**Fix.** The interval is at most 0.6 s, which is above that of the default timeout on 1,000 hosts. The same job then had one
generation. The limit of 500 direct heartbeats a second still applies.

**Limit.** A coordinator with a timeout below 1.2 s can still miss an agent with a long one. Sending the coordinator's timeout
in its replies would cover that, and was not built.

**Test.** `tests/cluster/test_mixed_host_timeouts.py`. The limit is an expected failure there.
