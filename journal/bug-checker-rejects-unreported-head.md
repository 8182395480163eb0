# The fault campaign rejected a right resume after a change of `commit.url`

**Found by** two runs of the campaign's location scenarios: "only step 70 was reported as committed" before a
generation started at step 71.

**Cause.** The checker was wrong. All hosts were killed after the head of step 71 was stored, and before its report.
A resume normally reports such a head first, and the checker relied on that. But the job restarted with a new
`commit.url`, and a report promises that the URL alone restores the step. So the job rightly trained from step 71 and
first reported step 72. P1 and P5 allow this.

**Fix.** A scenario that changes the URL reads the head's step from etcd while no agent runs. Only that step may be
resumed without a report, and only after the change. A start below a reported step is still a violation.

**Option that lost.** Writing the whole model to the new URL before the first step would satisfy the old check, but
would delay each such resume and protect no reported step.

**Test.** `test_only_the_head_at_a_change_of_commit_url_may_be_resumed_without_a_report` in
`tests/fault_injection/test_record.py`. The scenario `add_commit_url_before_report` causes the case at a fault point.
