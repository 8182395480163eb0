# An agent with a longer `--host-timeout` was lost again and again

**Found by** a model that read the coordinator's rules, as a suspicion.

**Symptom.** Three agents had the default of 4 s, and a fourth had 120 s. It was removed and joined again every few seconds:
12 generations in about 30 s, without a fault. With 60 s it stayed.

**Cause.** An agent sent 20 heartbeats per its own timeout, and the coordinator judged them by its own.

**Fix.** The interval is at most 0.6 s, which is above that of the default timeout on 1,000 hosts. The same job then had one
generation. The limit of 500 direct heartbeats a second still applies.

**Timeouts below 1.2 s** were listed as a known issue, but the [interval in the coordinator's reply](bug-longer-host-timeout-loses-member.md)
covers them. The expected failure computed the agent's interval without that reply. Its replacement runs the agent's heartbeat loop.
Real coordinators with 0.5 s and 1 s each kept an agent with 120 s for the 15 s of a trial, in one generation.

**Test.** `tests/cluster/test_mixed_host_timeouts.py`.
