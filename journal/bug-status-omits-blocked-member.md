# `status` did not name the frozen disk that a generation waited for

**Found** in a model-run check of the two cases in which a member with a blocked disk is kept until the progress timeout:
during `stop`, and when the job needs all of its three hosts. `status` showed "training", or only the commit for the stop,
and had the cause in that host's row alone. The job continued correctly after the timeout and the repair of the disk.

**Fix** (`name_blocked_member`). The job's `waiting_for` names the member.

**Test.** `test_status_names_the_blocked_member_that_a_generation_waits_for` in `tests/cluster/test_blocked_members.py`.
