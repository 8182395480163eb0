# A spare restarted the job at step 0 after etcd was emptied

Found by an independent model-run test of the control plane.

**Symptom.** A spare that had arrived during a generation reached the emptied etcd first, and trained alone. Its
commits later replaced those of the members.

**Cause.** It had no head, and nothing used the committed step that its heartbeat replies had shown.

**Fix.** Each inventory has the highest step that its agent has seen reported. After a restart, an agent without a
head takes it from its `status.json`. No generation starts below that step: see [histories](commit-histories.md).

**Cost.** To start a job again at step 0 under the same ID, the spares need new state directories too.

**Tests.** `test_late_spare_waits_for_the_members_after_etcd_is_emptied`,
`test_no_head_is_selected_below_a_step_that_a_spare_has_seen`.
