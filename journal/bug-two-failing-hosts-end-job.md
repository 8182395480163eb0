# Two hosts with failing workers ended the job

**Found by** an independent model-run test of the core.

**Symptom.** On two of five members, each new worker was killed. All agents exited with 1: "Training failed 10 times at the same step".
One such member was left out instead.

**Cause.** The limit of ten faults is for the whole job, but each host had five faults before its first back-off.
Without a step between the faults, that back-off also ended before the next attempt was due.

**Fix.** From the sixth fault at one step, all hosts that had a fault there back off together, so the next generation has none of them.
The back-off counts from the time at which that generation is due.

**Cost.** A fault that the job causes on all hosts ends it up to 32 s later.

**Limit.** Each generation attributes its fault to one host. A job still ends if each of its last attempts finds another failing host.

**Test.** `tests/cluster/test_several_failing_hosts.py`. Its expected failure for the limit shows only the decision, without agents.
