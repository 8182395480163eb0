# A late restart of the receiver ended the leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** Three members had waited 25 s for a spare with a full disk. When its agent was restarted,
they exited within 4 s, and the commit was lost.

**Cause.** The 20 s for a restart were counted from the signal.

**Fix.** `is_return_expected` counts from the later of the signal and the receiver's last heartbeat.

**Test.** `test_wait_for_an_agent_that_is_silent_long_after_the_signal` in
`tests/cluster/test_exit_check.py`.

**Notes.** A receiver that keeps restarting now keeps the leaving hosts waiting, as one with a full disk
does.
