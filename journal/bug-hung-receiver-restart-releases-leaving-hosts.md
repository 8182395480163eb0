# The restart of a hung receiver ended the leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** Three members had waited 25 s for a hung spare. When it was killed to be restarted, they
exited at once, and the commit was lost.

**Cause.** The 20 s for a restart were counted from the signal. Counting from the last heartbeat does not
suffice here, since that preceded the signal.

**Fix.** `SilentAgentTracker` records when a port last did not refuse connections, and the wait for a
restart begins then.

**Test.** `test_wait_for_a_restart_begins_at_the_exit_of_a_hung_agent` in
`tests/cluster/test_exit_check.py`.

**Notes.** A new coordinator has not seen that exit, and counts from the last heartbeat or the signal.
