# Prefaulting exceeded a small memory limit

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** In a cgroup of 1 GiB, an agent that waited for other hosts was killed for lack of memory,
so the job never named its shortfall.

**Cause.** It faulted in 65% of the limit, although its processes already used about 430 MiB.

**Fix.** The share applies to what the planner's figure for the processes leaves.

**Test.** `tests/cluster/test_prefaulting.py`.

**Notes.** A host prefaults at most 0.5 GiB less than before.
