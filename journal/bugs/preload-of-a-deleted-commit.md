# A spare did not preload for a member that fell silent during a confirmation

**Found by** one failure of `test_generation_waits_for_a_suspended_member_while_a_spare_preloads` at a load of 190, whose logs were lost.

**Symptom.** A member was suspended just after another host had logged `step_committed`. The spare never preloaded, so the replacement of that member would have been slower.

**Cause.** The control loop learned of a commit only when every member had answered its confirmation. The members that had answered were already deleting the files
of the previous commit, which is the one that the spare was asked to load. The test suspends a member at exactly that event, and load widens the window.

**Fix.** The control loop gets the head and its manifest once the hosts have stored the head, before any file is deleted.

**Cost.** None.

**Test.** `test_spare_preloads_for_a_member_that_is_suspended_before_its_confirmation` in `tests/cluster/test_returning_hosts.py`.
