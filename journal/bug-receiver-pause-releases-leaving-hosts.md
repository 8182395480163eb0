# A late pause of the receiver ended the leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** After a progress timeout of waiting for a full disk, a pause of the spare for 7 s made all
members exit with the last copies.

**Cause.** The time for which a silent agent may return was counted from the signal.

**Fix.** It is counted from the later of the signal and the silence, [as for a
restart](bug-receiver-restart-releases-leaving-hosts.md).

**Test.** `test_wait_for_an_agent_that_is_silent_long_after_the_signal` in
`tests/cluster/test_exit_check.py`.
