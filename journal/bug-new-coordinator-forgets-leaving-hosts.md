# A new coordinator ended a stopped job without the silent leaving hosts

**Found by** an independent model-run review of hand-overs.

**Symptom.** During a blocked hand-over and after `stop`, the members were paused and the coordinating
spare was killed. The other spare stored the outcome, and the members read it and exited with the last
copies.

**Cause.** Replies to heartbeats passed only receivers on to a successor, so it knew of no leaving host.

**Fix.** They also name up to four leaving hosts that have no release. The successor waits for them as
for those that it has heard itself.

**Test.** `test_successor_waits_for_silent_leaving_hosts_without_a_release` in
`tests/cluster/test_exit_check.py`.

**Notes.** It changes the reply to a heartbeat, which grows by up to four member records while hosts
leave.
