# `status` had the counts of an unreported commit

**Found by** the fault suite's client before 0.5.0, in one of 33 replies. Its check was then loosened to accept the counts of the next commit.

**Symptom.** `status` and the metrics showed `dynamic_tables` of a later step than `committed_step`. That lasted while the hosts and `commit.url` stored the head,
so a slow disk or an outage extended it.

**Cause.** The coordinator replaced the counts at the commit point, and `committed_step` at the report, which follows it.

**Fix.** The report sets the head and its counts in one update, and `status` shows counts only beside that head. An adoption, which repeats the report,
first reads the counts from the manifest. The suite's check accepts only the counts of `committed_step` again.

**Cost.** `status` omits the counts while a new generation is planned, and until a head is complete at a new `commit.url`.

**Test.** `test_status_has_the_counts_of_the_reported_commit_while_a_later_one_is_stored` in `tests/cluster/test_dynamic_recovery.py` failed before the fix.
The next test covers the adoption.
