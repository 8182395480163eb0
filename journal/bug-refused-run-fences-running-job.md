# A refused agent ended the running job at the same `commit.url`

**Found by** an independent model-run test of the changes to commits.

**Symptom.** An agent of another etcd cluster had the job's ID and URL, but another seed. It was
refused, and the healthy job also exited with 2.

**Cause.** The new fence between etcd clusters was published before the settings were compared with the
commit.

**Fix.** Before a run supersedes another, it checks the URL's latest commit as a resume does.

**Test.** `test_refused_agent_of_a_second_etcd_cluster_fences_nobody` in
`tests/cluster/test_commit_locations.py`.

**Notes.** A run that passes this check and is refused later, for lack of memory, still ends the other.
No commit is lost.
