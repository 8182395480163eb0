# `stop` waits for a reused port (open)

**Found by** an independent model-run test of the control plane.

**Symptom.** `stop` of a job that SIGTERM had ended exited with 75 at its timeout, while a job of another etcd used its address.

**Cause.** A restored backup can have an earlier run's outcome, so `are_members_cut_off` takes open ports for members that still train.

**Not fixed,** and not tried. The probe would have to ask the listener for its job. The check stays, because without it
`stop` exits with 0 while the job trains. These options were considered and not built:

- Comparing job IDs in the handshake. `stop` has no token, and the other job in the test had the same ID.
- Ignoring a listener that does not answer as an agent. A paused member does not answer either.
- A disk ID in the handshake, before authentication. It would fix the case, but changes every connection and discloses the ID.

**Test.** `test_unrelated_listener_at_a_member_address_does_not_delay_a_stop`, which is expected to fail. With a fix,
the two tests of listening members in its file need a listener that answers as an agent.
