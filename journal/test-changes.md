# Changed tests in 0.4.0

A test that changes together with the code can stop checking anything without failing. Release 0.3.0
shipped seven weakened tests that way. Every test file that was modified or deleted since that release
was therefore read by a model that had written none of the changes:

```sh
git diff 3c57426 --diff-filter=MDR -- tests
```

Files that no table names only gained cases or assertions, or follow a renamed function or message.
Paths are under `tests/`.

## Weakened, and restored

The product passes all restored tests.

| Test | What was lost | Repair |
|---|---|---|
| `planner/test_review.py` | The rewrite dropped all jobs with a wrong calibration. With `correct_cluster` removed from the review, its 15 cases still passed | Four wrong calibrations must end within 10% of the best plan, after at most three changes. That mutation now fails |
| `planner/test_search.py` | The limit of 32,000 messages on 64 hosts was removed from the planner, because the host route trains 16% faster. The new bound grew with the plan's own round count | The bound allows two rounds, as the limit did: 32,256 messages, or 48,384 with relocation. The largest plan has 44,568 |
| `training/test_task_order.py` | All cases forced late updates and one background frame at a time, so no delayed task ran with the defaults of fewer than 8 hosts | The earlier plans run with the defaults too |
| `export/test_serving.py` | Only the program with a fixed batch size ran without the trainer and the model's source | Both programs do. The server may now import NumPy, PyArrow and msgspec: see [serving-export.md](serving-export.md) |

## Changed with the behavior, and accepted

| Test | Change | Why it is as strict |
|---|---|---|
| `cluster/test_train.py`, changed traffic | The first file has 1,000,000 samples instead of 150,000, the link 10 Mbit/s instead of 50, and commits follow every 50 steps | The old test demanded a change for a phase of five seconds, which the review now rightly declines. No assertion changed, and one was added: a drift precedes the change. One run changed its plan at step 147 of the file's 488, and took 75 s at a load of about 40 on 32 cores |
| `cluster/test_train.py`, deadline | A first run commits a step before the deadline is set | A first start after the deadline is now refused, which has its own test |
| `planner/test_predictions.py` | With relocation, counters are compared as totals | The default plan of 0.3.0 did not relocate here, and that case remains per host as `relocation = false`. With relocation, one host's served rows are mispredicted by up to 12% and its updated rows by 22% |
| `planner/test_review.py`, slow link | The lower bound of the slow host's share went from 0.5 to 0.48 | Smaller dense messages moved the prediction to 0.496. The test is new, and its bounds on the step time stayed |
| `cluster/test_control_plane.py` | The bound on pings holds only for a known broken pair, and a failed host is cut off from all others | A new broken pair deliberately starts a probe of all pairs, and calls avoid a single broken link. Both have tests |
| `cluster/test_dedicated_coordinator.py` | The loss of a coordinator starts no generation | Both successions remain, and a lost member still moves the coordinator out of the plan |
| `cluster/test_straggler_decisions.py` | A slow CPU no longer starts a search by itself | The review decides that. `cluster/test_stragglers.py` still requires the slow host to lose its micro-batches |
| `cluster/test_commit_scheduler.py` | Other intervals after faults | The estimator changed, and the values are still exact |
| `cluster/test_evaluation.py`, `export/test_rollback.py` | A second rollback goes further back | A random model of the history was added |
| `export/test_crashes.py` | `keep_count = 2` | That is the earlier workload |
| `export/test_warm_start.py` | One job has no evaluation | The gate cannot judge it. The test concerns the report |
| `data/test_ids.py` | `N/A` replaces `NA` as a null | `NA` has its own tests |
| `training/test_random_plans.py` | Three seeds of four use late updates | The others and `training/test_compiled_tasks.py` keep the default |
| `fault_injection/record.py` | A replaced generation may start late | Only if it is incomplete and finishes no step. Six cases show that everything else is still a violation, and a start beyond the commit is a new one |
| `fault_injection/scenarios.py`, hung fsync | The host is restarted afterwards if it was penalized for its disk | The recovery and the next commit are required first. Without the restart, the next scenario waits for the documented penalty of 5 minutes |
| `fault_injection/injected_bugs.py` | The missing fence spares only stopped workers | A smaller bug is harder to detect |

## Obsolete

| Test | Removed mechanism |
|---|---|
| `planner/test_fault_rate.py`; the suspension in `cluster/test_relocated_recovery.py` | A fault no longer suspends relocation |
| The undo log in `checkpoint/test_restore.py` and `fault_injection/workload.py` | Pre-images replace it |
| The rate limit and the paused sweep in `checkpoint/test_snapshot.py` | Commits are not paced |
| Slow commits in `cluster/test_plan_reviews.py`; trials in `planner/test_review.py` | No plan is tried on a guess. The cost of a pause and the return from a slower plan have tests |

## The weak tests of 0.3.0

| Check | Now | Mutation that fails it |
|---|---|---|
| The agent's delay | 1.07 times, not 1.01 | The agent's cost cut by 80% |
| The cost of a pause | Bracketed between 0.95 and 1.1 times the threshold | `GENERATION_CHANGE_SECONDS = 0`; `MIN_PAYOFF_FACTOR = 1` |
| `blocked_seconds` as a lower bound | `cluster/test_commit_scheduler.py` | The bound removed |
| Random frame lengths | `exchange/test_vector_frames.py` | `first_item` ignored |
| Stragglers | 300 steps, and the slow disk without a spare | Not tried |
| Corrupt streams | 2,000 | Not tried |
| Message counts of each route | Exact, in `engine/test_messages.py` | Not tried |
| RPC overhead | Below 1% | Not tried |
| Plans with column blocks | Asserted | Not tried |
| Arena memory after failed generations | `training/test_undo.py` | Not tried |
| A restore that does not wait | Asserts that the read is still blocked | Not tried |
| The worker loop's production mode | Fault handlers leave it only while a fault waits for a task | Not tried |

## New tests

Each new test without an `assert` calls a function that checks, or waits for a condition with a timeout.
None injects a fault by sleeping. Two depend on time:

- `training/test_undo_depth.py` takes 0.3 s without a finished task as idle. On an overloaded machine
  the other hosts may then be less far ahead than the test needs.
- `test_update_waits_for_a_running_request` gives a wrong update 0.5 s to finish. Load can only hide a bug.

Two fixes had no test, and now have one: `NA` as a group in `models/test_grouped_auc.py`, and
`planner/test_many_tables.py`. For 1,000 and 4,000 tables the planner's traced peak is 4 and 14 MiB, and
8 and 109 MiB if a swap compares all shards.

`compatibility/stored-schema.json` had not been extended for 0.3.0, so that release's new fields were
not pinned. It now has those of both releases.
