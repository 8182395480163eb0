# The members could not give a commit its tolerance, although other agents could

**Found by** independent model-run tests of 0.5.0.

**Rule.** `select_members` chooses the members so that their commit has its tolerance, from what the agents report now.

**Tests.** `tests/cluster/test_safe_members.py`, and `test_directory_that_fails_blocks_step_0_only_if_it_may_have_a_commit` in `tests/checkpoint/test_fencing.py`.

## All members in one zone

**Symptom.** With `--max-hosts 3`, a spare of zone a replaced the only member of zone b, while spares of zones b and c were idle. The loss of zone a lost the model.

**Cause.** The ranking ignored domains, and nothing exchanged a member later.

**Fix.** `protect_domains` adds agents of other domains to the ranked choice, or exchanges the fewest members at the host limit. Launches,
replacements, stragglers and dedicated coordinators all pass through it. A running generation makes the exchange like a join.

**Rejected.** Fewer members where no set of the chosen size is protected: 23 hosts in one zone and 1 in another would train on 4.
`status` shows `domain_count: 0` there, as before.

**Cost.** One preload and one stop when such a spare arrives. A slow host stays if its domain is needed.

## One broken link kept all members in one zone

**Symptom.** The only spare of zone b had a broken link to one of three members of zone a. It never joined, although it reached the other two.

**Cause.** `protect_domains` chose the replaced member by name, and `find_excluded` ignored domains. Each retry probed the same set and excluded the spare.

**Fix.** The coordinator keeps the latest probe result of each link. At the host limit, the spare replaces the members that it cannot reach.
Below the limit and at a launch, those members are excluded instead of the spare, if as many hosts remain and they protect every domain.

**Cost.** One more probe. Below the host limit, the exchange is a stop without a preload.

**Below the host limit.** The simulator found that a spare only joined there. A dedicated coordinator that is alone in its zone protects nothing as the fifth of five members, but does as the fourth of four.
If no join suffices, spares now replace members too.

**Several spares.** The first fix tried one spare at a time, and missed sets that need several spares with broken links to different members. The search now tries each subset of the
spares that have a broken link, smallest first. That is exact for up to 6 of them, as a comparison with all sets shows in `tests/cluster/test_safe_members.py`.
The general problem contains the maximum independent set, so with more it tries 64 subsets and then prefixes.

## One full disk stopped all commits

**Symptom.** Three hosts of one rack and one of another need all four disks. With one full, nothing was committed, although the other three span both racks.
A spare whose disk had once been full never replaced a member.

**Cause.** A failed disk was replaced only by a spare, and its flag was never cleared.

**Fix.** Each heartbeat has the error of the latest write of `status.json`, which costs no further I/O. `FailedDisks` marks the disk of a failed commit, and
every member with such an error. They are left out if the others reach the required count. A mark ends when writes work and a back-off has
passed, or with a commit of that member. If failed disks are needed, those that failed first are tried first.

**Cost.** A disk with space for the status file but not for a commit is tried again after 30 s, doubling to 10 minutes. Each attempt costs a join and a rollback.

**Not fixable.** Three members, one failed disk, no spare and `--min-hosts 3`: no set of agents can store a commit that survives two losses, so the job waits.

## One unreadable disk prevented the first commit

**Cause.** Without a head, any unreadable directory might have had the commits of an emptied etcd, even one that its agent had read as empty.

**Fix.** `Inventory.is_known_empty` says that the agent has read the directory without a head, and has received none since. Only a directory that was
never read still blocks. An agent that cannot write does not become a member while the others suffice.
