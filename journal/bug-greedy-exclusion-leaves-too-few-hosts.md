# Four broken links stopped five hosts, of which three were connected

**Found by** an independent model-run test of network faults. With the links a-b, b-c, c-d and d-e broken, the job
waited with "2 hosts can train" for as long as they were broken.

**Cause.** The greedy choice of hosts to leave out has a fixed tie-break, and left out c, and then two more.

**Fix.** If it leaves fewer than three hosts, an exact search looks for three connected ones and extends them.
While too few hosts can train, those with broken links end their back-offs together, so that one probe sees all
choices. Suspected pairs that pass a probe are now forgotten: above 128 hosts, they used up the 32 pings for such
pairs.

**A second cause** showed in a later rerun on a busy machine. The coordinator b reaches c only through e. The router tries
one intermediary every 0.75 s, and c then waits 1.5 s for its broken links, so the call of 3 s succeeded only if e was
tried first. Otherwise c counted as failed, no three hosts remained, and the router had learned nothing. Now a host that
fails a probe gets an empty call in the background, whose route the next probe uses
(`test_probe_looks_for_a_detour_to_a_host_that_did_not_answer` in `tests/cluster/test_degraded_members.py`).
The recovery took 10 to 96 s in 11 runs and more than 150 s in one. With the fix it took 12 to 18 s in 6 runs.

**Tests.** `test_three_connected_hosts_are_found_whenever_they_exist`, which compares 1,200 random graphs with an
exhaustive search, and the tests of back-offs and suspected pairs in `tests/cluster/test_member_choice.py`.
