# A cut-off spare was elected again before the members had their turn

**Found by** the fault campaign's scenario `cut_off_spares`, in one of three runs on a loaded machine.

**Symptom.** A cut-off spare resigned because it could not restore the commit, and was elected again 4.1 s later. It
resigns only once per head, so the three members with the commit did not train for 150 s.

**Cause.** Inferred from the times in the event log. Agents learn from heartbeat responses that a minority elects
first. Both attempts to restore failed within 0.13 s, less than one heartbeat interval, so the coordinator resigned
before its own agent had that notice.

**Fix.** Such a resignation is delayed by a quarter of the host timeout, during which the responses carry the notice.

**Test.** `tests/cluster/test_resignation_notice.py` covers the rule, and the scenario the whole sequence. No test forces
the race itself.

**Cost.** The members of such a partition resume 1 s later.
