# `stop` took the agents of another job for paused members

**Found by** reading the limits in the manual of 0.5.0.

**Symptom.** A job's agents were killed, and those of the next job listened on the same ports. `stop` of the first job exited with 75 at its timeout.

**Cause.** An open port counted as a member that may still train. Only after a stored outcome did `stop` ask whether a registered agent had that address.

**Fix.** It always does, at the cost of one more listing of etcd per poll while no agent of the job is registered.

**Test.** `test_agent_of_another_job_is_no_member_of_a_crashed_run` in `tests/cluster/test_stop_with_stale_records.py`.

## Other programs

A program that was no agent delayed `stop` in the same way. An agent greets each connection at once. So `stop` now sends the first line of the protocol, which is
invalid in others, and counts the port as closed if the reply is not an agent's greeting. A paused agent lengthens each poll by 0.5 s.
The test is `test_program_that_answers_on_the_port_of_a_member_does_not_delay_a_stop`.

**Not fixable.** A program that accepts a connection and sends nothing looks exactly like a paused agent, which may resume and train. A proxy that closes the connection
may have lost only its link to the agent.
A paused agent's kernel could still show a mark, such as an unusual segment size. But proxies and routers rewrite it, and `stop` would then confirm a job that still trains.
