# One of three hosts with other settings was not refused

**Found by** an independent model-run review of the fixes to the choice of members. With `--min-hosts 3`, one of three
hosts had another seed. All waited for the wait timeout and exited with 75. In 0.4.0 that host exits with 2 and names
the setting.

**Cause.** Since the fix for [a host with other settings](bug-host-with-other-settings-ends-job.md), hosts that had
not trained refused others only if they were enough to train.

**Fix** (`confirm_refusal`). They also do if they are most of the ready hosts and most of the required ones. If the
job has a commit, one of them must have its head. So a single host still refuses nobody when three are required, and
two new hosts do not refuse the restarting members.

**Cost.** Before the first commit, two hosts with the same wrong settings refuse each other host that arrives alone, as
in 0.4.0. Nothing shows which settings are the intended ones then.

**Tests.** `test_two_of_three_hosts_refuse_the_third_with_other_settings` and the next one in
`tests/cluster/test_minority_coordinator.py`.
