# Hosts of an earlier job refused the hosts of a resumed one

**Found by** an independent model-run test of the changes to the cluster. A job with `commit.url` resumed on five empty
disks, while three agents of an earlier job with the same ID and another seed started with theirs. The five exited with
status 2, and the three waited for a commit that they could not restore.

**Cause.** The fix for [new hosts with other settings](bug-new-hosts-refuse-hosts-with-the-commit.md) ranked three hosts
with a head above any number without one, whichever job the heads were of.

**Fix.** A heartbeat has the history ID of the host's commit. If it is not that of the stored head, all rules of the
coordinator see a host without a head (`AgentRegistry.build_views`). So such hosts also stop defining the job once they
have failed to restore its commit.

**Rejected.** Not counting such hosts at all. A job may resume on disks that an earlier one used, and one new host with
other settings would then refuse all of them.

**Cost.** A field in the heartbeat. Like hosts with empty disks, those of an earlier job still refuse a smaller group
that has fewer than three heads. Two jobs that 0.4.0 began have the same, empty history ID.

**Tests.** The first two in `tests/cluster/test_refusal_scope.py`.
