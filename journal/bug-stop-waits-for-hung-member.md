# `stop` waited for one hung member

**Found by** an independent model-run repetition of the fault check.

**Symptom.** Member 0 was paused, and the two others were restarted. `stop` had not ended the job after
100 s. Release 0.4.0 did not wait.

**Cause.** The [confirmation of a stop](bug-stop-through-spare-while-members-train.md) recognized a
member by the one address in the generation's record, or by the generation of its process, which a
restart clears.

**Fix.** The record names up to eight members, spread over the host indices. A step needs all members, so
any one of them that is connected, or whose port is closed, confirms the stop. Whether the hung host has last
copies is [a separate check](bug-stopped-job-refuses-probed-member.md).

**Test.** `test_restarted_member_confirms_the_stop_while_the_first_one_hangs` and
`test_closed_port_of_any_member_confirms_the_stop` in `tests/cluster/test_stop_confirmation.py`.

**Costs and limits.** Heartbeats grow by up to seven addresses. With more than eight members, the stop still
waits if all named ones hang and all others have restarted.
