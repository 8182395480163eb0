# Hosts that returned to an emptied etcd deleted their commit

Found by an independent model-run test of the recovery.

**Symptom.** New hosts had started at step 0 and made more commits than the old ones. All restarted at step 26, and
the files of the reported step 316 were deleted.

**Cause.** Heads were ordered by sequence alone. Old disks that started first had the same effect: they continued an
old commit, and their sequence passed that of the latest one.

**Fix.** [Histories](commit-histories.md).

**Tests.** `test_returning_host_keeps_its_steps_against_a_run_with_more_commits`, which covers both variants, and
`tests/checkpoint/test_histories.py`.
