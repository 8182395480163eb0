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

## From local snapshots to the grid's relays

The same review covered the later changes, and `benchmarks/multihost/check_faults.sh`:

```sh
git diff d4de167 --diff-filter=MDR -- tests
```

### Weakened or broken, and restored

| Test | What was lost | Repair |
|---|---|---|
| `compatibility/test_stored_schema.py` | An entry in `ADDED_SETTINGS` exempted its field from every check. `plan.early_replies` got one when its default changed | The field must exist, and the entry's value must be the released default |
| `checkpoint/test_restore.py`, preload | After later commits any read sufficed, even that of one index | More reads than later segments. Without later commits there is none, which is stricter than before |
| `training/test_killed_workers.py` | It did not load row locations after `HostTrainer` stopped taking them as an argument. Timing decided whether a relocating plan was drawn, and 2 of 4 runs on 2 cores failed | It shares `train` with `test_undo.py`, and relocation is a case of its own |
| `fault_injection/scenarios.py`, hung worker | It now rightly waits for a generation that was planned after the stop, but each of its two waits had the full 150 s | The total is limited to 150 s |

### Changed with the behavior, and accepted

| Test | Change | Why it is as strict |
|---|---|---|
| `planner/test_review.py` | The plan changes at 80 or 85 s, not 75. The retry may take 1,200 s, not 900 | A gain is expected to last 5 times as long as it was observed, not 20. The times are still exact, and so is the retry's lower bound |
| `cluster/test_planning.py` | 120 and 131 steps replace 30 and 41 | They bracket the new `MAX_COMMIT_SKIP_SECONDS` as tightly |
| `support/plan_reviews.py` | No warm-up | The test forces a proposal. `cluster/test_planning.py` has the warm-up's exact windows |
| `cluster/test_control_plane.py` | 64 pings per host instead of 32, and 35,200 in total | A deliberately higher bound: 1,000 hosts probe their grid instead of a sample. The maximum is 54, the median 31 and the total 34,476 |
| `cluster/test_decisions.py` | A probe precedes the preload | Both later decisions are still asserted |
| `cluster/test_commit_scheduler.py` | Other intervals after faults | The values are still exact |
| `checkpoint/test_retention.py` | An inventory that omits all files takes two commits to repair, not one | The first tries copies. It must now delete nothing, and the final assertion stayed |
| `training/test_pre_image_policy.py` | The limit is 0.5% of a step, and the budget after a fault is gone | Cases at 0.42% and 1.25% bracket it. The step of a killed worker is finished instead |
| `training/test_task_order.py` | Every second snapshot is a local one | The same steps are compared, and two are now required |
| `cluster/test_memory_warmer.py` | Deleted | `system/test_prefaulted_block.py` has the same bounds for its replacement |
| `planner/test_grid_plans.py` | The planner chooses the buffer that the test used to set | The value is asserted |
| `simulation/faults.py` | Random schedules omit the new `neighbor-links` | The seeded schedules stay the same |
| `fault_injection/injected_bugs.py` | Near the end of an epoch, the shifted position is an epoch later | The bug must still be found as a wrong model. Before, it could hit the partial batch and stall instead |
| `fault_injection/handler.py` | A restart is awaited only if the members have local snapshots | The constant estimate also deferred every join. Where snapshots exist, it is unchanged |
| `engine/test_frames.py` | Eight seeds with 250 streams each, instead of one with 2,000 | The count is the same, and workers can share it |

### Mutations

Each of 28 mutations ran against the test files of its feature. 20 failed a test at once.

| Feature | Failed a test | Failed none | Now |
|---|---|---|---|
| Local snapshots | A commit keeps local segments; no digest check | Parts with another base, of another generation, or of another host count are combined; `discard_rows` keeps the snapshots; a resume from memory keeps local segments | `checkpoint/test_local_snapshots.py` fails on each |
| Repair | No checksum of a rebuilt stripe's source; needed copies dropped; the wrong stripe; failed copies repeated; copies on non-members counted | Copies are not retained until the next commit | `checkpoint/test_repair.py` fails |
| Joins and restores | A later segment taken as loaded; rows copied from freed shards; versions not compared; column shards loaded newest first | Seeded slots are reset before the permutation | No test can fail: a seeded row's slot is never a source |
| Finished step | The row being written is not restored; a socket call is repeated; the gate stays open; a task that is not resumable runs again | A replacement sends a task's first frame again | `training/test_killed_workers.py` requires kills in that state |
| Grid relays | A relay rounds a partial sum, in two ways; an owner reads its part of a group in place; no wait for earlier rounds; the wrong gradient round | | |

Four mutations of the finished step first seemed to be found, by a test that was failing anyway.
Two of them passed it once it was repaired. A mutation says nothing unless the test passes without it.

Three more mutations concern later fixes. Deferring a join without a restart and trusting overestimated
delays each failed a test. Counting unexplained time as a gain failed none, and now fails
`planner/test_review.py`.

`cluster/test_preloading.py` also got a case for a join during a repair, which no test had.

### Defects that the reading found

| Defect | Test |
|---|---|
| A local snapshot that failed with `ENOSPC` deleted its file but left it open until a garbage collection, so the disk stayed full for the next commit | `checkpoint/test_local_snapshots.py` |
| `describe_host` ended a starting agent if a listed commit file or snapshot was deleted before its size was read | `calibration/test_calibration.py` |

## The injected bug in the undo

`test_injected_bug_is_caught[no_undo]` failed once, because its job rolled back and never reached the undo. It
relied on `commit.pre_images = "auto"` choosing to copy, and that limit fell from 1.5% to 0.5% of a step. The case
now turns pre-images on. Its seed, scenario and expected violation are unchanged.

## A second review, for 0.4.1

This is an independent model-run review, by a model that wrote none of these changes. It covers the loosened fault
tests, and the repairs that the first review made itself. It read the diffs and the current tests, and ran no mutation.
`test_record.py`, `test_stored_schema.py`, `test_retention.py`, `test_control_plane.py`, `test_review.py` and
`test_snapshot_policy.py` were run, and pass.

**Not all are as strict as before.** Each looser one follows a deliberate change of the product or removes a false
failure. None relaxes a comparison of digests or sample counts.

| Change | As strict? | Reason, and what is left uncovered |
|---|---|---|
| `no_undo` turns pre-images on (`b24adfd`) | Yes | Seed, scenario and violation are the same, and the planted bug now always runs. It says nothing about the default `"auto"`. `cluster/test_commit_on_failure.py` covers both values that `"auto"` can choose. The new feature also lowers the share of `--features` jobs with `"auto"` from a half to a quarter |
| A replaced generation may start late (`912bd3d`) | No, by one case | The old check refused an event that a paused coordinator can always cause. The exception needs an incomplete generation, no finished step and hosts that missed the successor, and its start step is still checked. What that host writes or deletes is checked only through later restores and digests |
| The fence of a hung worker (`b9e9db2`, `cd2c4d5`) | Yes | A generation that was planned before the stop has no rollback to judge. The first one planned after it is judged, within 150 s in all. Neither version has a stale worker that keeps running |
| The handler's value of a snapshot (`1b1c4a7`) | Yes | No limit or assertion changed. The handler had invented snapshots that did not exist |
| 64 pings per host instead of 32 | No | The bound per host doubled with the probe of the grid. The new total of 35,200 is 10% above the 32,000 that the old bound implied |
| The replanning test's data and link (`a647061`) | In its assertions | The workload is more favorable. The test no longer shows a change of plan for a short phase, which the product declines |
| A retry within 1,200 s instead of 900 | No | The upper bound is a third higher. The lower bound is the same. Only speed depends on it |
| Relocation's counters as totals | For the earlier case | `relocation = false` keeps the comparison per host. No test bounds one host's error with relocation here |
| A repair in two commits | No | The test allows one more commit before redundancy is whole. It adds that the first deletes nothing and requests the second |
| `training/test_undo_depth.py` takes 0.3 s as idle | New test | Load can make it miss the depth that it needs. `test_update_waits_for_a_running_request` was not read again |
| First review: `test_stored_schema.py` | Stricter | Fields in `ADDED_SETTINGS` are no longer exempt |
| First review: the preload in `test_restore.py` | Yes | With later commits it has only a lower bound on the reads, so only its case without them would notice a preload that is discarded |
| First review: `test_killed_workers.py` | Yes | It loops until each state has three finished steps, and compares each digest with the reference's |
| The limit of 150 s for P5, with a progress timeout of 20 s | Unchanged, and weak | A hang that the timeout ends passes, which [once hid a bug](fault-campaign.md). Without root, loop devices or etcd the suite is skipped. The manual [names both](../../docs/fault-testing.md#not-tested) |

## The tests that the fixes of 0.4.1 changed

An independent model-run review read the changes below, and wrote none of them. It ran single tests and four
mutations, but no cluster test and no campaign.

| Change | As strict? | Reason, or repair |
|---|---|---|
| [A resume without a report](../bugs/stored-head-as-reported.md#checker-rejects-unreported-head) after a change of `commit.url` | No, by one right case | The old check refused a right resume. The exception also covered a start from that step before the change, and now applies only after it |
| Steps of old scenarios that moved into helpers | Yes | The same checks, timeouts and order of random draws |
| The input mount in `cluster/test_degraded_members.py` | Restored | The replacement had dropped `ESTALE`, which no other test had. `cluster/test_input_mount_errors.py` has it, and fails if it is no outage |
| `training/test_pre_image_policy.py`, deleted, and pre-images in `cluster/test_snapshot_policy.py` | Obsolete | The policy is gone. No test bounds the [cost of pre-images](../bugs/discarded-finished-steps.md#default-settings-roll-back-finished-steps) now |
| `cluster/test_stopped_job.py`, and the former expected failures of stops, signals and refusals | Stricter | The old cases remain, with more roles. Without the probe of the ports, all three roles fail |
| A backup of state directories in `checkpoint/test_verification.py` | For the new rule | It follows [a change of behavior](../bugs/incomplete-verification.md#earlier-state-directory-exports-old-step). Step, digest and the failure for a missing file are still asserted |
| A second night in two tests of `export/test_model_order.py` | Yes | The refusal needs a possible rollback. The case of one night now requires a publication |
| `simulation/network.py`, `support/hosts.py` | Yes | Calls and port probes still obey broken links. The garbage collection checks nothing |
| The waits for the status in `test_commit_locations.py` and `test_unrelated_histories.py` | Yes | The first has the same value, without a race. The second accepts steps 4 to 6, and the other job is at 16 or later |
| Dense sums, random draws and parameter writes | Stricter | The quantization step of each element is asserted, and the others have more cases |
| `test_retry_keeps_the_export_with_the_earlier_id_notations` | Yes | It fails without its fix. It now also asserts its premise, that the digests are equal |
| `checkpoint/test_leaving_limits.py`, deleted | Yes | Its two expected failures are now `test_cached_files.py` and `test_final_repair.py`. They run the fixes' new steps, and then require the restore |
| The expected failure for an S3 output that one host cannot write | No | `cluster/test_output_checks.py` requires the check to fail only after a failed export, since it writes nothing before one |

The system does not meet four bounds that the second review found loosened:

| Earlier bound | Today | Test |
|---|---|---|
| No generation starts late | No protocol can prevent it | `checkpoint/test_superseded_generation.py` now checks that such a start keeps the successor's files. It fails if the deletion at `commit.url` ignores generations |
| 32 pings per host | 54 | The bound is 54, not 64 |
| A retry within 900 s | 915 s, in simulated time | The bound is 915 s, not 1,200 |
| A repair in one commit, if an inventory omits all files | Two | Unchanged. It asserts that the second is needed, and `checkpoint/test_repair.py` requires one commit after a loss |

Each new test without an `assert` calls a function that checks, or waits for a condition with a timeout. Sleeps only set
the duration of an outage, or the interval between two faults of a campaign.

## The last changed tests of 0.4.1

An independent model-run review read every change from `decce86` to `b7fa2d1` that removed a line of a test, and wrote none of them.
It ran no campaign. No comparison of digests or sample counts was relaxed.

| Change | As strict? | Reason |
|---|---|---|
| Two tests [at a higher priority](tests-under-load.md) | In their assertions | They no longer show these decisions on an overloaded machine |
| Restarting hosts import their modules before the kill | For the protocol | The resume is still required, and it fails if the hosts do not wait. That an agent starts within those 20 s is not |
| `cut_off_spares` | Yes | The old check refused a right adoption. Its restart and its requirement still follow |
| `checkpoint/test_uncached_manifest.py` | Yes | Only the fixture changed. It fails if the URL in the head is ignored |
| A lost manifest in `cluster/test_commit_locations.py` | For the new rule | It requires a refusal instead of a resumable error, and fails if the job takes a new ID |
| A retry in `export/test_model_order.py` | For the new rule | It now ends at its deadline. `test_deadline_retries.py` has all four combinations |
| One loss in `export/test_regression.py` | Yes | It now requires its type instead of a refusal, and another loss is refused |
| `cluster/test_degraded_members.py`, the successors of `test_leaving_limits.py`, `location_scenarios.py` | Yes | Former expected failures pass, and the other checks only moved |
| `data/test_s3_credentials.py`, deleted | Yes | Its successor denies eight kinds of request, and runs a job |
| Two float64 imports in `export/test_torchrec.py` | No | They are strict expected failures since [an unsafe acceptance was undone](../bugs/inexact-tensor-loading.md#import-rounds-time-origin) |

The review also added these checks, which no other review has read:

| Left loose earlier | Now |
|---|---|
| What a superseded generation writes or deletes | `cluster/test_superseded_start.py` resumes a real coordinator before its restore or its `Train`. No file of an earlier generation may appear, and the successor's commit must verify. **It passes** if a start deletes the later files of other generations at the URL, for an unknown reason, so it is not shown to detect a deletion. The campaign still checks only events |
| An S3 output that one host cannot write | `cluster/test_denied_s3_output.py` requires that real agents name that host and publish the reference's model. It fails without the probe file |
| Relocation's counters as totals | Each host is bounded again. Lookups and requests meet the original 5%. Served and updated rows do not: they are off by 11% and 20% of the mean, and by 20% and 46% on the grid. Their bounds are a tenth above that. Only the choice of a plan depends on them |
| The two tests that depend on time | They first wait until the other hosts have marked the next step's rows, and until the update has reached its lock. The second fails if that lock ignores readers |

The bounds on pings, the retry and the repair, and the workload of the replanning test, are unchanged.

## Unread keys of a config

A model-run review by another author read three changes for [unread keys](../bugs/constants-by-inspection.md#unread-config-key-refuses-model).
No assertion changed, and the changed tests also pass on the code before the fix.

| Change | As strict? | Reason |
|---|---|---|
| Two tests of start times in `models/test_constant_identity.py` | Yes | They use the whole container, so the time must still be recognized. With a literal key, it would be omitted as unread |
| `test_many_numbers_beside_a_time_are_compared_without_a_new_process` | For the new rule | It required a refusal for values of which only `len` was read, which was the bug. It now reads them, and requires the same refusal |

The review changed one test itself, which no other review has read. `test_export_scores_after_a_change_of_an_unread_config_key`
had its date in a string, which is never compared, so it passed without the fix. The date is now an integer.

## Changed tests after `b7fa2d1`

A model-run review by another author read every change after `b7fa2d1` that removed a line of a test or changed a helper.
It ran no campaign. No comparison of digests or sample counts was relaxed.

| Change | As strict? | Reason, or repair |
|---|---|---|
| A new table with a mean penalty, in `export/test_gate_inputs.py` | Restored | Its workload had been replaced. The old one is a separate test again: the model is still withheld, now by the mean of `model.loss` |
| A removed table, in the same file | Restored | It removed the last table instead of the first, which the default warm start refuses. It now has both cases |
| A moving job in `cluster/test_incomplete_jobs_at_url.py` | Stricter | A real move replaces a simulated lease, and a lease no longer excuses a missing head |
| An agent without workers in `cluster/test_refusal_scope.py` | For the new rule | Status 2 is still required with equal settings. Two tests on real agents are new |
| An input outage at an agent's launch | For the new rule | The agent has joined, so `status` needs the token. The former assertions apply to an unreadable job file |
| Wide buffers in `export/test_torchrec.py` | Stricter | Exact values replace a refusal, which moved to the warm start. Scores have a tolerance of 1e-6 instead of 1e-5, also in serving |
| The mask `click == 2` in `models/test_output_types.py` | Stricter | That loss must now give a logit, and the mask `click == 77` must be refused |
| `test_other_inferred_outputs_do_not_undo_a_rollback` | Yes | Only the simulated 0.4.0 skips the new check |
| `code_directory` in `compatibility/test_released_formats.py` | Yes | The same scores, without the directory that wrote the archive |
| Former expected failures of the event log, stragglers and growing windows | Yes | Their successors use a blocking file, the same cases, and the state of 0.4.0 |
| New constants and missing arrays in `models/test_missing_constants.py` | No | They are strict expected failures since [part of that fix was undone](../bugs/constants-by-inspection.md#null-constant). A number attribute that became `None` must be refused instead of restored |
| Losses that reject the label 0, in `export/test_regression.py` | No | The [fix was reverted](../bugs/synthetic-probe-inputs.md#loss-for-positive-labels-refused). One case is a strict expected failure, and two were deleted with the fix |
| `test_instances_do_not_copy_a_module_level_constant` | No | It is a strict expected failure since [its fix was reverted](../bugs/state-outside-dense-table.md#shared-constant-is-copied) |

No other review has read the two repairs. Nor has one read two later changes in `models/test_output_types.py`: the mask `click == 77`
and `(softplus(x / 4) - y).abs() / click` must now get their right types instead of a refusal. The expected failures for
new constants and for the label 0 pass again.

## Changed tests after `22f30b3`

A model-run review by another author read `d03f17d`, and every change of an existing test or test double from `22f30b3` to `8e17a5e`.
It ran no campaign. No comparison of digests or sample counts was relaxed, and no benchmark changed.

| Change | As strict? | Reason, or repair |
|---|---|---|
| A joining agent, now in `checkpoint/test_hedged_copies.py` | Restored | Real copies replace a mock, but had no time limit. A new test requires the copy within the earlier 25 s |
| A job without a history ID in `cluster/test_stop_with_stale_records.py` | Yes | Its first successor omitted an agent that joined after the backup. `d237430` tests that one |
| Five losses of two outputs in `models/test_loss_probe.py` | No | Their penalty is [no longer separated](../bugs/loss-as-quality-metric.md#zeroed-outputs-withhold-better-model). Only one kept the old assertion as an expected failure, and now all do |
| The pairwise ranker in `export/test_gate_inputs.py` | Restored | A withheld night was inserted before the published one. Both sequences now run |
| `cluster/test_mixed_host_timeouts.py` | Yes | The old test ignored the coordinator's reply. The new one runs the agent's loop and allows for three intervals. Its reply is a mock, and `test_local_faults.py` has a real one |
| Another run at the URL, now in `checkpoint/test_other_run_at_url.py`; `test_archived_pieces.py`; a disk with other settings | Stricter | They also verify the commit or the agent's summary |
| A freeze during the swap in `cluster/test_replaced_publisher.py` | Restored | `stop` must now exit with 1, but the model is still published. Its absence is an expected failure again |
| `delete_history_ids` | Yes | It also removes the start time, which heads of 0.4.0 lack |
| Two messages of the gate | Yes | These models must now be withheld, by the loss without penalties |
| `models/test_output_types.py`, `export/test_regression.py` | Stricter | Right types replace refusals, and other losses took over the refusal and the expected failures |
| `cluster/test_deadline_reserve.py`, `d03f17d`, and the doubles in `simulation/` and `support/` | Yes | Every earlier case keeps its expected result |

No other review has read these repairs.

A further review read the changes up to `685108a`. Three tests of undone or narrowed fixes became expected failures. One of them
also showed that withdrawn code stays withdrawn after a warm start; that case is a passing test again in `test_corrected_code.py`.

## Changed tests of release 0.5.0

A model-run review by another author read each of the 544 test functions that were changed or deleted from `8bcfe07` to `8494fc58`,
72 of them with expected failures, and the changes in `support/`, `fault_injection/` and the stored schema. It ran no campaign, and did not
review tests of new features. No campaign's limit, timing, workload or seed changed. Of those functions, 497 are as strict, follow a
declared contract, or were deleted with their code. The 34 former expected failures that kept their names pass. These 21 were repaired:

| Tests | Defect | Repair |
|---|---|---|
| Six in `export/test_locations.py` | A new file of that name replaced them, with the only tests of redacted signatures in errors and output | `export/test_url_queries.py` |
| Two of indirectly read constants; an agent without workers that has seen training; a decommission after a restore of etcd; two of retries after a rollback | Deleted, although the behavior applies | Restored. Inferred output types now come from a real output of 0.4.1 |
| A joining agent in `checkpoint/test_hedged_copies.py` | It lost its limit of 25 s and the default timeout | A test with both, on a simulated clock |
| A branch for an untraced sample count | The count became a traced one | A request of 777 samples must keep its scores |
| Two new digests in `compatibility/` | Nothing related them to a release's results | The scores must also match that release's |
| `cluster/test_replaced_publisher.py` | The frozen coordinator could complete the publication itself | A case kills it |
| A return to earlier settings; another run at the URL | Either of two results passed | One result per case |
| Corrupt labels without recorded metrics | The corrupt and the valid job had different gates | One gate also judges both |
| A tied parameter | A mock disabled a check | A real export |

These 26 remain weaker, by design:

| Tests | What no longer holds |
|---|---|
| 15 of archives | A disk with another run takes no copies. Agents neither restore from nor hand over the archives of 0.4.1 |
| 3 of `stop` after a restore of etcd | It reports a lower bound, not the later step |
| 2 of a full or slow receiver | The last commit is withheld, and the protected one stays |
| 2 of eager models | A changed constant is detected only if it changes the outputs on fixed samples |
| 2 of costs | The model check still copies module-level constants, and untraced shapes still hash parameters |
| 2 of physical limits | An unrelated listener still delays `stop`, and an outage of the warm start still delays the publication |

With exports written by 0.4.1, each of 18 changed constants was restored or refused, and a retry replaced no model. But a retry that
gains a `training.run_name` during the upgrade is a new run: it is published despite a rollback, and with `data.allow_repeated_files` it trains
its files again. No other review has read these repairs.

## Changes for 0.5.1

A model that wrote none of them reviewed the changed tests up to `98c8977c`. No seed changed. These are less strict:

- Resumes of the fixtures' PyTorch models use `portable_arithmetic` on another CPU than the writer's. Without it, 0.5.0 also refuses them on an Intel CPU.
- `test_unreported_head_of_a_fenced_run_does_not_replace_its_successor` covers only a head with `commit_url`. Without one, the disk is now refused.
- The test of a forked server keeps a thread alive, which avoids a hang in MKL that the README lists.
- The simulator credits less notice while there are two coordinators.

It found these as strict as before: the heap limit of `test_exact_sums.py` (24 to 35 MiB, since the budget covers more), status 3 after a rollback, and the size of a ping.

Another model reviewed the later changes, up to `1233fad7`, and found no weaker assertion. `test_launcher_waits.py` no longer covers a registered agent in the
scenario that changed, and neither simulator has the new failures of links.

The independent test of a blocked deletion delays `unlink` with strace, which keeps even a program that only calls `os._exit` from being reaped. A variant ends strace
once the agent's main thread has exited, and allows 180 s instead of 120. The reviewer saw it fail on 0.5.0, and pass after 30 s with the fix.

### From `c4a132ed` to `7f9070b6`

An independent model-run review read every changed test. No campaign's limit, timing, workload or seed changed.

| Change | As strict? | Reason, or repair |
|---|---|---|
| Shares in `training/test_load_control.py` | Restored | The tolerance of 0.01, the return within 60 steps, the delay of 0.9, and the hosts just below the tolerated delay and far above it |
| Micro-batches, in the same file | No | The [new rule](load-balancing.md) alternates between two counts instead of settling, and a host may give up three quarters instead of half. The count must now change in fewer than 10% of the steps |
| An ORC stripe in `data/test_decoded_batch_sizes.py` | Restored | The new range of rows fitted into one batch. The whole stripe is read again |
| A retry with other columns in `export/test_repeated_samples.py` | Restored | Its workload had been replaced. The old one is a separate test, and is refused |
| A slow reader in `cluster/test_listings.py` | Shorter | It reads for 2.5 host timeouts instead of 10, and still fails on `c4a132ed`. A test of the queue covers 7 timeouts on a simulated clock |
| `cluster/test_prefaulting.py` | Yes | Only the new stage `launch` has half the lower bound |
| `planner/test_review.py` | Yes | The plan changes at exactly 80 s instead of 85 |
| The simulator's `find_fatal_mask` | Yes | It skips equivalent disks, and agrees with the exhaustive search on 50,000 random files |
| A rollback at another location in `export/test_run_keys.py` | Stricter | Two cases pass. The original one, without an earlier export, remains an expected failure |

Against flakiness, the forked child of `export/test_forked_predictions.py` has 60 s instead of 3 to show that it has no deadlock, and
`cluster/test_loss_prefaulter.py` runs at the normal priority. That file still needs free huge pages, like `system/test_prefaulted_block.py`.
`test_no_call_begins_while_a_fork_waits` waits for the fork to take its lock instead of for 0.5 s.

A sample of 20 regression tests ran on the source of `c4a132ed`, without the imports and arguments that it lacks. Each failed by its bug's symptom,
one of them after its pattern for a new message was removed.

`compatibility/chunks-0.5.0.tar.xz` covers the change to commit format 4. Release 0.5.0 reads it as format 3 with slot maps, and its
`reference` gives the digest that the test expects.

### Weak tests of 0.5.0 that were tightened

| Test | Weakness | Change |
|---|---|---|
| `cluster/test_superseded_start.py` | It passed if a start deleted its successor's files at the URL, for two reasons. The members refuse a late start, so it never reached the deletion. And the successor had already deleted its own first commit, the only one at risk | A third case pauses the coordinator after the members have accepted its start, and pins the commits at the URL. It fails if `delete_abandoned_files` also deletes the files of later generations |
| `training/test_dynamic_tables.py` | `182007e6` killed workers in only seven tasks | `test_crash_in_each_task_is_undone` is back unchanged, beside the narrower test, which guarantees both settings of relocation. It took 119 s at a load of 80 on 32 cores |
| `cluster/test_receiver_slowdowns.py` | No test connected the tracker's slowdowns with the writers | Five real agents, of which one reports steal time. It fails if the heartbeat response omits `receiver_slowdowns` |
| Tests of prefaulting | They needed [free huge pages](tests-under-load.md#tests-that-needed-free-huge-pages) | They count populated ranges |

Without the pin, the superseded coordinator of the third case writes its old head file to the URL again, after the successor has deleted it.
That head was committed, readers take the latest one, and the next commit deletes it. Only a conditional write could prevent it, so it was left.

### From `7f9070b6` to `837f02d8`

An independent model-run review read every changed test, including those of the previous section. The simulator's earlier schedules and seeds are unchanged.

| Change | As strict? | Reason, or repair |
|---|---|---|
| The reserved margin in `planner/test_planned_memory.py` | Restored | It had only a lower bound. It is compared exactly with the new rule |
| The Iceberg seed of an operator's commands in `export/test_scheduler_model.py` | Restored | It had been removed, and passes |
| `EIO` instead of `ENOMEM` in `checkpoint/test_verified_pieces.py` | Yes | A lack of memory no longer counts as damage, which `test_process_errors.py` covers |
| `sqrt` among the rounded operators | No | [Its bits depend on the CPU](../bugs/square-root-depends-on-the-cpu.md). A new bucket case is compared exactly |
| The error of an oversized message | Yes | Its status is now 2 |
| Populated ranges instead of resident bytes | Yes | The limits are the same, one range became an equality, and a skip is gone |
| The checker of `status` | Stricter | It accepts only the counts of the reported commit |
| The simulator's store | Yes | It compares the previous head as `publish_head` does, and calls the product's checks of an adoption |
| A category in `export/test_serving_purity.py` | Stricter | The earlier check already found the replaced case |

A test of `status` in `cluster/test_dynamic_recovery.py` ran the reference, which may compile, while it blocked a write. It now releases the write first.

At a load above 100 on 32 cores, both tests of `status` and the test of steal time passed 6 of 6 times, and six new tests with threads or
process limits 25 of 25. The expected failure of local snapshots had step 28 or 29 in six runs, and would pass only above 42.
`cluster/test_low_thresholds.py` was left as it is, although its four hosts need about 2.5 GB.

## A commit's own read counted as a restore

`test_fault_before_the_updates_loses_no_finished_step` failed once in CI, and in 4 of 20 cases that ran ten at a time. Each time, host 0 had read a file of its own
during the commit of step 0, before the fault. By reading, that is the stripe writer, which reads the full copy when its queue lacks the bytes.
The rule now counts reads of the first commit's files after that commit, and the test also requires that all hosts resume from memory.
It then passed 20 of 20 such cases, and the rule fired in a job that rolls back.

### From `420af91a` to `9ce36012`

An independent model-run review read every changed and every new test. No limit, timing or seed of an existing test changed.

| Change | As strict? | Reason, or repair |
|---|---|---|
| The rule of the previous section | Restored | It missed reads of the recovery's own commit. A second rule counts them once that commit's head is written. Matching the first sequence number would also miss them. It passed 20 of 20 cases at a load of 90 on 32 cores |
| The refusal of `.data` by `export-serving`, in `models/test_value_escapes.py` | Yes | It is now accepted, and the scores are compared with values that were computed by hand |
| Former expected failures of indirect values, shifted sweeps and long ORC lists | Stricter | Their cases remain, and pass |
| `fail_reads` in `checkpoint/test_process_errors.py`; the locations in `cluster/test_degraded_members.py` | Yes | Each earlier suffix matches the same files, and the real class replaces a mock |
| The stored schema, frozen steps, and the lock of a later library | Stricter | They only gained fields or cases |

The 20 new cases of input memory, forks, pins and failed stripes had their expected result in ten runs each. Both cases of a loss during a join had it in five runs each.

`test_crash_in_each_phase_of_the_recovery_keeps_the_snapshot` failed once at a load above 80. Its two consecutive restarts took 26 s, and the coordinator
waits for the restart timeout since the last step, not since the second crash. The job then continued on two hosts from step 0.
That bound is intended, and costs only a replay of uncommitted steps. The test is about the snapshot, not about how fast two agents start, so it now suspends
the bound after the first restart. Its assertions are unchanged. A second model checked this with a second restart that was held for 35 s: both runs without the change failed alike, and both with it passed.
