# Two etcd clusters with one job ID deleted each other's files

Found by an independent model-run test of the recovery.

**Symptom.** Both trained, and at times the latest head at the URL lacked a file.

**Cause.** Only `train` runs were [fenced at the URL](run-fencing.md). Agents relied on etcd.

**Fix.** Agents use the same fence, with a token in their metadata store. A coordinator creates one if the store has
none, or if it is superseded and the agents have been restarted. It stores the token before it publishes it, so a
replaced coordinator cannot fence its successor. The superseded cluster exits with status 2 before it reports or
deletes anything.

**Rejected.** A lease would refuse the second cluster instead of ending the first, but an emptied etcd would then
wait for its own lease, and safety would need the token anyway.

**Cost.** An empty file per generation, and one more listing per commit.

**Test.** `test_agents_of_a_second_etcd_cluster_fence_the_first`.
