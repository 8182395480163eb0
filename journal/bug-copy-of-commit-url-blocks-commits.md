# A host with a copy of `commit.url` blocked all commits

**Found by** reading the [check of the location](bug-commit-url-not-mounted-on-one-host.md), and reproduced with a bind
mount on one of three agents. Every generation had that host, and failed because its segment was not at the URL.

**Cause.** A copy of the directory has the same location marker.

**Fix** (`find_copied_locations`). During the storage checks, every agent opens the fence file of the coordinator's latest
generation, which no earlier copy has. That gives two groups, and the coordinator may be in either. The job's location is
that of most members of the last commit, or else of most hosts. The other group is left out.

**Rejected.** A new marker after each storage failure: agents notice it at different times, so healthy ones would be
left out. Looking for the last head: a copy of a stopped job has it.

**Not decided.** With equal groups nobody is left out, and commits fail by name as before. Choosing the copy would move the
job's commits away from the user's directory.

**Cost.** A new coordinator has no fence file yet, so its first generation has that host again.

**Tests.** `test_host_with_a_copy_of_commit_url_is_left_out` in `tests/cluster/test_local_faults.py`, and
`test_hosts_at_a_copy_of_commit_url_are_left_out` in `tests/cluster/test_degraded_members.py`.
