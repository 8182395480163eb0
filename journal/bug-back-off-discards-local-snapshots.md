# A host's second restart discarded all local snapshots

**Found by** a model that read the project's records: [some restarts](killed-workers.md#three-faults-on-one-machine) had used no
snapshot, for an unknown reason.

**Symptom.** On 4 hosts at 500 Mbit/s, one host had a fault every 40 s. Its first restart loaded the snapshots. At the next
two, the other hosts started without it after 1.5 s, and replayed 49 and 33 steps, although its agent was back within a second.

**Cause.** The exited agent fails a probe, so its disk backs off for 1 s, 2 s and so on. An agent that connected during that
time ended the wait for its restart, but was not awaited as a returned host either.

**Fix.** A restarted agent that only backs off counts as not yet returned. The same schedule then replayed 1 and 5 steps, and
kept 74% of the quiet rate instead of 37% (one run each).

**Cost.** A host whose back-off outlasts the wait, which is at most 10 s, delays the recovery as a dead one does.

**Test.** `test_restarted_agent_is_awaited_during_its_back_off` in `tests/cluster/test_snapshot_policy.py`.

**Wrong guess.** That a fault during a commit loads an older snapshot. In 10 restarts that each hit a commit, on 3 hosts at
1 Gbit/s, all resumed from that commit's own local files.
