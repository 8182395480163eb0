# Waiting for a host that is coming back

**Problem.** 0.3.0 handled every absence as the loss of a machine. On 8 machines with 2 GB each, a
suspension of 20 s cost 87 to 148 s, and an agent that was back with its disk after 0.6 s cost a restore
on the others, a repair, a preload, a second restore and a second repair.

## Design

| Case | Options | Choice |
|---|---|---|
| A silent member | End the generation and commit the live state when it returns; or keep the generation | Keep it. TCP survives a suspension, so the cost is the silence alone |
| How long | A longer host timeout; or the predicted cost of the alternative | The cost, which at most doubles the loss. A small job still recovers at the host timeout |
| A destroyed machine looks silent too | The full wait; or a part | A quarter, unless its kernel accepts a connection. The fraction is a guess: outages have heavy tails, so the chance of a return falls with the time already waited |
| An agent has exited | Wait for a restart; or start without it and go back | Go back. Its own load from disk is the critical path in either case, so the speculative restore costs little, and nothing if it never returns |

The watchdog used to end a generation 4 s after a peer stopped answering. It now does so only for a peer
that the coordinator hears, which is a broken pair. A new coordinator gets the predicted cost from its
predecessor's last reply, so a suspended coordinator is awaited too, and its generation is adopted.

## Measurements

`marketplace` with 28 million rows on 8 separate machines of 2 cores, with links of about 145 MB/s:
`python -m benchmarks.multihost.run_faults`, with a fault every 100 or 115 s. "Without" is the code of the
first run with the waits and the predicted transfer time set to 0. Lost seconds rest on about 100 s of
quiet rate, so they are uncertain by 15 s or more: the suspension cannot cost less than its 20 s.

| Seconds lost | Without | First run | Second run |
|---|---|---|---|
| Suspended for 20 s | 65 | 23 | 16 |
| Agent killed and restarted at once, less its replay | 42 | 12 | 19 |
| SIGTERM, and a restart 2 s after the exit | | | 17 |
| Quiet steps/s | 2.28 | 2.62 | 3.01 |

A third run changed its plan in the quiet period, so its lost seconds mean nothing. In all three the
suspension ended no generation, and the restarted agent kept its index: 12.3, 20.7 and 21.7 s from the kill
to the first step. Without the change the same fault paused for 19.0 s, and the rejoin for another 16.3 s.

**The price:** a destroyed host was given up after 16.7 s instead of 4. That fault lost 119 s, of which 71 s
were replay. The run without the change lost 46 s, with 7 s of replay.

## Wrong guesses

- The quarter was first taken before the limit of 60 s. With 403 uncommitted steps, priced at the rate during
  a commit, a destroyed host was awaited for the full 60 s. The limit is now 15 s.
- In that run a healthy host was then left out too, 2 s after the pause, which is the probe timeout. The logs
  do not name the pair, so a ping that timed out is an inference. A new broken pair is now probed twice.
- A leaving host first stayed for 20 s, to add redundancy until the repair. At 2 GB no repair ends in that
  time, and the stay delayed its restart until the others were training. Released right after the hand-over,
  it is back during their restore.
- Going back from a generation that is training replays its steps. That is cheaper, but a signal must not
  cause a replay, so after SIGTERM the job goes back only before training.
- The coordinator first committed the live state only if every member's heartbeat reported some. Heartbeats
  are up to 0.2 s old, and a test under load lost six steps. One member now suffices, and `Begin` decides.

## A join paused for 16 s or more

[planned-changes.md](planned-changes.md) has the remedies as they were built.

The target is 3 s. Six joins took 15.6 to 27.0 s from the stop request to the first step, with a median of 17.8.

| Part | Typical seconds | What would remove it |
|---|---|---|
| The commit of the steps since the preload began | 9 | Request commits while training continues, each followed by a preload, until under 2 s of steps are left |
| The members reload their slots from their own disks | 2.5 | A number of row managers that does not depend on the host count, so that rows keep their slots |
| The joining host loads that commit, and sets up | 3.5 more | The same as the first |
| Starting the engine, and the first step | 1.7 | Keeping the step buffers across plans |

I built the first remedy: a commit count in the heartbeat reply, which `advance_preload` raises. It passed a
test on real agents, but its one run on separate machines ended before the join, so it is not in the code.
The prediction is a pause of 7 s, and about twice the commit bytes, so it may lower the throughput.

## Details of the implementation in 0.5.0

### Absent hosts

Continuing without a member costs a replay, a restore, a repair, and further commits when it
joins again. The coordinator predicts that cost as the time of the uncommitted steps plus three transfers of
one host's committed rows, or two if a spare exists.

| The member | The job |
|---|---|
| Is silent, and its machine accepts connections | Keeps the generation for the predicted cost, at most half the progress timeout. If the member continues, nothing is restored or replayed |
| Is silent, and its machine does not answer | The same, for a quarter of that time |
| Has exited | Continues without it at once, or waits up to 10 s if its local snapshot would save a replay |
| Returns before the others have committed without it | Goes back to the earlier plan if that is predicted to be cheaper. The member keeps its index and loads its rows from its own disk. After SIGTERM, only until training has resumed |

All members load the commit while the workers of a restarted one start.

No wait is shorter than the host timeout, or longer while a host is leaving or `stop_at_deadline` is about to stop training. From half the host timeout on, a spare loads
the member's shards, and then takes its index. Without a spare, and if the machine does not answer, the others
repair the commit's files meanwhile.
