# A spare confirmed a stop while the members trained

**Found by** an independent model-run review of hand-overs, outcomes and `stop`.

**Symptom.** The members were cut off from etcd and a spare was not. `stop` exited with 0 at step 95. The
members trained past step 1263, and those steps were discarded when they reached etcd.

**Cause.** The spare was elected, and stored the outcome without having heard from any member.

**Fix.** A coordinator ends a stopped job only if a member of the latest generation is connected or leaving,
or the port in the generation's record refuses connections (`cluster/coordinator/stop_confirmation.py`).
While the port is open it waits, so members that return can commit their steps; `stop` exits with 1 at its
timeout. If the machine does not answer for 30 s, the run ends without a summary and `stop` exits with 75.

**Test.** `test_spare_does_not_end_a_job_whose_members_may_train` and
`test_stop_is_unconfirmed_unless_the_member_port_is_closed` in `tests/cluster/test_stop_confirmation.py`.

**Notes.** The first attempt ended the job when the first member returned, which still discarded the steps. The
coordinator now waits two host timeouts for the others; only the reproduction that found it shows that part, and no test here.
A port check in `stop` after the outcome was rejected: the steps would still be discarded, and every
`stop` from behind a firewall would fail. Cost: if all members' machines have vanished, `stop` takes 30 s and
exits with 75 although a spare runs. Another program on the member's port delays the end until the wait timeout.
