# `stop` waits for one hung member

**Found by** an independent model-run repetition of the fault check.

**Symptom.** Member 0 was paused, and the two others were restarted. `stop` had not ended the job after
100 s. Release 0.4.0 did not wait.

**Cause.** The [confirmation of a stop](bug-stop-through-spare-while-members-train.md) recognizes a
member by the one address in the generation's record, or by the generation of its process, which a
restart clears.

**Fix.** None yet, and none was attempted. It needs the same record of the members as [the refused
receiver](bug-stopped-job-refuses-probed-member.md). The confirmation stays, because without it `stop`
reported a job as stopped that still trained.

**Test.** `test_restarted_members_confirm_the_stop_while_the_recorded_one_hangs` in
`tests/cluster/test_stop_confirmation.py`, an expected failure.
