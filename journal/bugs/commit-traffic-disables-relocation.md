# Commit traffic made the planner decline relocation

**Found by** a model-run job with 4 billion rows on 64 hosts, whose steps took 0.55 s instead of 0.30.

**Symptom.** The plan had no relocation, and sent 126 kB per sample instead of 88. An earlier launch of the same job had it.

**Cause.** Relocation was evaluated only if the exchange kept the link busy for 65% of a step. That step included the time
which commits add, but the link's time did not. Commits were a third of the bytes, so a link that was never idle counted as
64.9% busy at a measured rate of 106 MB/s, and as 65.6% at 153 MB/s. Neither the memory budget nor the disks were involved.

**Fix.** The link's time is compared with the step without commits. At 106, 153 and 340 MB/s the job now relocates.

**Cost.** The planner evaluates the variant with relocation more often, which takes 0.5 s on 64 hosts. It must still be faster.

**Test.** `test_frequent_commits_do_not_hide_that_the_link_is_the_limit` in `tests/planner/test_search.py`.
