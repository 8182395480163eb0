# The final check of 0.5.1

## The question for many machines

The heartbeat relays [changed](../bugs/heartbeat-tree-collapse.md) after the last run on separate machines, and every job of 64 or more hosts uses them.
The recovery times at full size precede that change and the speed work. One machine cannot hold 64 hosts with their shares. With 4 billion rows on 64 hosts and default timeouts:

1. Does training continue when the coordinator is paused, and when it wakes up?
2. Do the four recoveries still meet their targets, without a healthy host being declared lost?
3. Do the commits have the reference's digests?

## Full size, on slow machines

The source was that of `2de4a9c4`, and the job that of [the earlier recoveries](restore-at-scale.md#results), with 2 spares. The machines were EPYCs of family 25.
A third of them had over 20% steal time under load, and the calibration measured links of 76 MB/s. The plan had relocation. Each fault occurred once, in one job. The run took 78 core-hours.

| Fault | Target, s | Earlier run, s | **This run, s** | Its phases |
|---|---|---|---|---|
| The coordinator, a member, is paused for 35 s | | | **47** | Election 4, wait for the silent member 15.5, plan 1.4, restore 13. It then woke up, and going back to it took 13 |
| One member destroyed during a commit | 25 | 18 | **50** | Detect 9, probe and plan 4, restore 12 / 23 / 31 (half, 90%, last), engine and step 5 |
| 21 contiguous members, with the coordinator, cut off and destroyed | 60 | 57 | **97** | Election 4, wait 11.5, plan 2, a generation that waited for a destroyed host 4, restore 45 / 58 / 71, step 2 |

1. Training did not continue during the pause, because a job of 64 hosts has no dedicated coordinator. A successor was elected in 4 s, and none resigned.
2. **Both measured recoveries missed their targets.** No healthy host was declared lost. The power loss and the dropped packets were not repeated.
3. The job finished on 44 hosts. Steps 120 and 160 have the digests of all earlier jobs at this size, 0.5.0's included. The reference was not run again; it covers the first 80 steps of those jobs.
   Each of the 160 steps has one training loss in all replays.

**What stands in the way.**

- **Slow hosts.** A host's restore time correlates with its steal time (0.82 and 0.76). After the single loss, the 10 hosts with under 2% took 7 s (median), and the 20 with over 20% took 19 s.
  After the third, they took 37 and 57 s. Both spares had about 50% steal time, since the slowest hosts become the spares.
- **A rollback reads all of a host's segments.** The rows that changed since the commit are scattered over all chunks, so the median survivor of the single loss read 1.8 GB from its disk to restore 12 steps' rows.
  That grows with the commits until a compaction. The slowest survivors used only one to two of their eight cores.
- The commit that restores the tolerance took another 46 s after the third.

The machines and the plan both differ from the earlier run's, and the old source did not run on these machines. So this run neither shows nor excludes a regression.
It showed one defect: [the spare that had preloaded was not chosen](../bugs/preloading-spare-not-chosen.md).

## The reproductions of earlier bugs

The 279 scripts of the independent model-run tests of releases 0.4.0 to 0.5.0 ran on `2de4a9c4`, under load. 256 passed, and two more on an unchanged rerun.
A model that wrote none of the fixes adapted the other 21, kept their pass conditions, and saw each copy pass:

| Scripts | Why the original does not pass | The copy |
|---|---|---|
| 17 | They lack a setting that 0.5.0 already required (`raw_outputs`, `gate_metrics`, `deadline_reserve_seconds`, `allow_repeated_files`), or expect a status or file that 0.5.0 had changed | Has that setting or expectation |
| A publication during a warm start | It waits for a HEAD request, and the index is read with GET | Counts GETs, and may miss the window. `test_publication_while_the_hosts_read_the_warm_start` hits it at a named point |
| A restore starves heartbeats | It reads a constant that the fix deleted | Omits that line. The longest gap was 0.6 s |
| A blocked deletion prevents the exit | Its `strace` keeps the exited agent from being reaped | Requires status 75. It fails on 0.5.0 |
| A re-elected coordinator ignores an adoption | Of 8 runs, 4 passed, 3 lost their set-up race, and 1 had its next commit after 46 s instead of 30, without a replay. The automatic interval under load is the likely cause; that run's files were not kept | Has a fixed interval. It passed twice, and fails on 0.5.0 |

That model read the project's tests of 12 of these triggers. Eleven are as strict. That of the blocked deletion checks the store's close, not the process's exit.
It matched the others by name only, and found no test of one, a regression model's output.
One script without a verdict showed that bags that grow during a job take up to 16% more memory than the first plan, if no limit applies.

On `b551c3b1`, all 279 passed, with those copies in place of their originals, except the last one of the table.

## The release candidate

On `ce4525fd`, the demo trained to one digest from the README's command in a fresh clone, from a wheel and from a git URL, the last two outside the checkout.
`check_faults.sh` ran on it beside the tests, at a load of about 150. One job of the stage `preemptions` found [a missed release](../bugs/release-through-a-leaving-host.md).
That fix, and those of [large downloads](../bugs/per-host-storage-failures.md#large-downloads-from-commiturl) and of [the check of masks](../bugs/text-selects-a-layer.md), are the only later changes of the source.
