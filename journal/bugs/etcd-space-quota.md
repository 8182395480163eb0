# Commits stopped when etcd reached its space quota

**Found by** reading the limits in the manual of 0.5.0.

**Symptom.** An etcd with its default settings eventually raised its NOSPACE alarm. Every job then waited, and exited with 75 at its wait timeout.

**Cause.** Each commit writes two records, and etcd keeps every revision unless a client or an option compacts it.

| Option | Result |
|---|---|
| Compact, defragment and disarm after the alarm | It needs the root role, and a defragmentation blocks the member |
| Always compact, as Kubernetes does | A compaction covers all keys, so it would delete the history of other applications |
| **Compact if every key is below `/shardembed/`** | Chosen. etcd reuses the freed pages, so the file stops growing |

**Fix.** The client whose write gets a revision divisible by 1,000 counts the keys, and compacts all but the last 10,000 revisions. That needs no state
and no coordination, so short jobs share the work too.

**Cost.** Three requests in a background thread per 1,000 writes. Counting visits each key of a shared etcd.

**Limit.** A shared etcd, or one whose user cannot read all keys, still needs `--auto-compaction-retention`. Only a compaction frees a revision, it has no key range, and nothing shows which
revisions another application still reads. Fewer writes would only delay the alarm, whose message names the remedy. `test_writes_beyond_the_space_quota_of_a_shared_etcd_succeed` is the expected failure.

**Tests.** `test_writes_of_several_times_the_space_quota_succeed` and `test_history_is_kept_if_another_application_has_a_key` in `tests/metadata/test_etcd.py`.
