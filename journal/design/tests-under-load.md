# Tests that failed on a loaded machine

Each failed once or twice at a load of three or more processes per core. They were rerun on 3 cores beside other
clusters and 6 to 9 busy loops. No assertion, timeout, workload or seed was changed.

| Test | Cause | Change |
|---|---|---|
| `test_changed_traffic_gets_a_new_plan_at_a_commit` | Reproduced in 2 of 2 runs. Workers run at nice 10, so other processes slowed the steps from 0.24 s to 0.3 to 1.5 s. The throttled link was then no longer the limit: a step's 290 kB fit its burst of 512 kB, it measured 2 to 25 times too fast, and the review rightly found no gain | The job runs at nice -15 |
| `test_a_slow_cpu_gets_no_micro_batches_while_its_host_is_needed` | Not reproduced, and no log was kept. Its median step needs the new plan before step 150. Under load, searches took 20 to 30 s each, and the plan changed at steps 69 and 97 | The same |
| `test_leaving_hosts_wait_for_the_files_of_restarting_ones` | Leaving hosts wait 20 s for an absent member, as documented, and a new agent's imports took longer | The new agents import their modules before the kill, and block at `agent.launched` until the others wait |
| `test_successor_finishes_the_commit_of_a_killed_coordinator` | [A bug of the watchdog](../bugs/false-stragglers.md#starved-worker-killed-as-hung). The first failure left no log, so it may have had another cause | None |

**Wrong guess.** We first blamed the first test on the search process, which runs at nice 5. It does take 20 to 30 s
under load, but five searches ended in time, and each found no gain.

**Too little.** At nice -10, beside two other jobs of that priority, the first test passed only at step 493, just after
its first file. The measured cost of CPU work changed by more than 1.4 times between windows, and each such change
starts a search instead of the decision on the current candidate. That delays a change of plan on a noisy machine, and
affects no result, so it was left as it is.

## The scenario `cut_off_spares`

It killed the coordinator and required a new generation. If a spare was the coordinator, a member adopted the running
generation instead, and the scenario reported a violation although the job was committing. It now restarts such a
spare, requires a commit with a member as the coordinator, and then restarts that member as before.

## A barrier that outlived its launch

`test_agents_that_start_during_an_input_outage_hand_over_the_commit` failed once at a load of 190. It killed the first two agents at the commit
of step 4, before they had reached its barrier at step 6. The barrier's record named the process of the second launch, which had received the commit,
resumed from it and then blocked there. The test now waits for the barrier before the kill. Its assertions are unchanged.

## A preload that did not happen

In the same run, `test_generation_waits_for_a_suspended_member_while_a_spare_preloads[True]` timed out: the spare never logged `shards_preloaded`.
Its state directories were deleted before they were read, and sixteen more runs had the preload. [A race](../bugs/preload-of-a-deleted-commit.md) that gives the same failure
was later found by reasoning, and fixed. The test is unchanged.

## A reused process ID

One job of the fault suite failed from a reused ID. The harness took any process of a host for a worker if an earlier `worker_started` event had its ID, however old.
It now also requires that the process began before that event. The failed job was not repeated.

## Tests that needed free huge pages

Five tests of prefaulting counted the resident bytes of the arena. Without a free huge page, MADV_COLLAPSE fails, and `populate_pages` leaves one small page
of each 2 MiB, which is the product's documented behavior. `prctl(PR_SET_THP_DISABLE)` reproduces that state: all five failed, and the test of the stopped
prefaulting process could fail if the state changed while it ran.

The tests now count the 2 MiB ranges that have any resident page, with `SEEK_DATA`. They pass with and without huge pages, and none is skipped on a kernel
without MADV_COLLAPSE. A leaked range now counts as 2 MiB in both states, and one bound, `0 < populated_bytes <= 4 * CHUNK_BYTES`, became an equality.
No test requires that a collapse succeeds, since that depends on the machine.
