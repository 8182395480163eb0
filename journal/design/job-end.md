# The end of a job

## Problem

The last commit, the final evaluation and the export ran one after the other. The commit waits for disks and links, at 1.2 to
1.6 s per GB, while the workers are idle.

## The evaluation begins during the commit

| Option | Outcome |
|---|---|
| The coordinator sends `Evaluate` before the commit | The phase `evaluating` would no longer imply that every step is committed, which the rules for signals and adoption assume |
| Evaluate within `Train`, as between two steps | A `stop` would interrupt the evaluation, and the last commit with it |
| **Each host starts it in a thread, and `Evaluate` takes the result** | Chosen. The coordinator's phases, events and checks are unchanged |

Three rules keep the commit as safe as before:

- An error of the evaluation, such as an invalid row, is raised only by `Evaluate`. A dead worker ends the generation at once.
- A recovery commits first, so an evaluation that always crashes costs one replay at most.
- After a stop request, which may be a notice, the evaluation pauses until the commit is confirmed.

## The last commit is near its limit

On 4 hosts with 0.3 GB of changed rows each, it took 3.6 to 4.4 s at 1 Gbit/s, where the link needs 3.0 s for the largest of them. At 5 Gbit/s it took
1.3 to 1.9 s, where the common disk needs 1.0. On one host, [further threads](commit-pipeline.md#the-cost-of-small-commits) save 12%.

Writing rows before the end was not built. A bounding link costs the same at any time. Otherwise an extra commit saves only the rows that do not change
again while it runs: half of them in that job, and 30% in [an earlier one](commit-pipeline.md#tried-without-gain), where it lost. The automatic
interval already makes such commits where they are cheap.

## The export does not overlap it

With relocation, the export reads the rows back from the last commit, and without the evaluation's result it would write parts
that the quality gate may withhold. It also shares the commit's limit wherever both use one disk or link. It was not built.

On 4 hosts of 4 workers with 3.1 GB of tables and relocation, the last commit took 2.2 s, and hid the evaluation's 0.6 s. Returning the rows
then took 1.8 s and needs that commit. The parts took 3.4 s, or 1.9 s in another run, against 1.4 to 4.9 s for a plain write through the page cache.
Direct I/O wrote 3 to 5 GB/s there. It was not tried for exports, whose outputs are often network file systems on which it is unmeasured.

## Why a short run loses a quarter

The changed rows saturate within seconds: commits of about 140 and 230 steps both had 2.2 GB, or about 85% of that model's rows. The last one therefore writes about
1.8 bytes per byte of the tables to the disks of 4 hosts, however long the run was, and a benchmark's hosts share one disk.
Only fewer bytes would shorten it there. Omitting the local copy would save a fifth, but needs another layout of pieces, and
would not help hosts with their own disks, which the link bounds.

## Details of the implementation in 0.5.0

### agent

An agent that starts after its job has finished prints the summary and exits with the job's status, also after a rollback,
unless the job has changed or its export was deleted. One with `--workers 0` first waits 20 s for other agents,
and is never ended by the refusal of another's settings.
After a failure, agents try the job again. If they reach the wait timeout before they train, the job stays
`failed`, and they exit with its status.

### status and stop

`status` shows the phase (at the end `finished`, `stopped` or `failed`, with the cause), the step, time
remaining, age of the last commit, the latest evaluations, what the job waits for, and each
host's read, compute, exchange and commit time per step. It names a slow host with its
resource. The directory of
an agent that is not the coordinator lists only the 16 busiest hosts. With `--etcd`, it also lists as `disks` each
state directory whose agent has failed, with the reason, or whose commit no run continues.

| `stop` exits with | When |
|---|---|
| 0 | The job has stopped at the step that it prints. It also interrupts the final evaluation and export, and waits out an outage of `commit.url` |
| 1 | The job has begun to replace `model.json`, and completes that. Or it finished or failed first, or is still running at the timeout, as when only a spare reaches etcd. Or no agent has used this ID yet, so it may be mistyped |
| 75 | The last steps could not be committed. Or no member answers and none is known to have exited: members that are cut off train until they reach etcd. A machine that does not answer is awaited for 30 s |
