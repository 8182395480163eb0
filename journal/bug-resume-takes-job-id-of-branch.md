# A resuming `train` job took the ID of another job's copy

**Found by** an independent model-run review of the changes to commits. No release had this bug.

**Symptom.** Job B, with another `max_steps`, got a copy of A's commit at `commit.url` and was killed before its first
commit. A resumed with a new state directory and trained under B's ID, and B was then refused.

**Cause.** The copy's manifest had A's job, so both commits matched A equally, and the order of a set decided.

**Fix.** The copy has the `epochs` and `max_steps` of the job that it is made for. So B with a new state directory also
finds its copy, and makes no second one. Job IDs are sorted, so no choice depends on string hashes.

**Test.** `test_copy_without_later_commits_is_resumed_only_by_its_own_job`.
The reproduction that found it reads B's commit before B's rerun and expects B's last step, which a job that was killed before its
first commit cannot have. It passes with that read after the rerun.
A second model confirmed this with stricter checks: A resumes under its own ID, B's copy stays at A's first stop, and B's rerun
then commits B's last step.
