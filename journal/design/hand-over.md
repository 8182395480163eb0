# Hosts that leave with their disks

**Problem.** In 0.3.0 an agent that got SIGTERM exited as soon as the coordinator waited for anything.
Three of five hosts that left with their disks lost the model, although the notice was 120 s: two hosts
were too few to train, so the coordinator waited, so the three were released. When the job could train,
the agent stayed until the repair had been committed, which took 47 to 107 s at 2 GB per host. Two of the
three large clouds give 30 s.

The root was that the release depended on the coordinator's decision to wait, not on the files. Now it rests on the
inventories of the remaining hosts.

## Options

| Option | Result |
|---|---|
| Restore on the remaining hosts, commit, then release | Needs enough hosts and memory to train, and takes a restore and a repair: 47 s for one host in 0.3.0. Rejected |
| Let the last commit rewrite all rows, with pieces only on the remaining hosts | Not built. A leaving host would send 2.2 times its rows before any step is safe, and after another fault it has no rows in memory to send |
| Copy every piece of the leaving hosts | Not built. A host stores 2.2 to 4.4 times its rows (computed: 26 to 50 s at 2 GB and 145 MB/s) |
| **Copy only the missing pieces, by name** | Chosen. Readers locate pieces by name, so no manifest changes, nothing is restored, and an agent without workers can receive them |

The copies come in two stages. The first makes each file readable: with half of 8 hosts leaving, the
others have 4 of a file's 7 stripes and need 6. The second lets each affected file survive the loss of
one more host. One leaving host needs neither.

Keeping the tolerance of two losses would take another full copy of every file, which is the repair
itself. So a leaving host stays for the repair only if that is predicted to be quick, and at most until
20 s after its signal.

## Order

This order lost models under a short notice, and the [replication state machine](replication.md) has reversed it.

The commit comes first, then the copies. Copying the previous commit first would protect the model a few
seconds sooner, but the last commit replaces most of those files, and would itself be unprotected until it
was copied too. If the metadata store does not answer, that order is reversed: the generation ends, and both
the stored head and the proposed one are copied, since either may win. If the last commit is overdue, the
copies [run beside it](../bugs/competing-copy-requests.md#slow-member-delays-hand-over).

## Hazards, each found by reading

- A head update that timed out can be applied after the proof. The hand-over first replaces the
  generation's nonce in the store. Without the store it copies, and releases nobody.
- A host deletes the files that its view does not list, and a copy is in no view yet. A receiver deletes
  nothing until a later commit, and a degraded commit's views list every copy.
- `may_leave` was true for every agent outside the generation, so a stale reply released a spare that had
  received copies. Only agents that have announced their signal are released now.
- An agent that had not trained, or had no coordinator for 8 s, exited unasked. Leaving agents now stand
  for election too, after the others.

## One check for every exit

In 0.4.0 the release rested on the proof, but `stop`, three timeouts, an outcome and each error of the agent
ended it without one. Each was a separate rule, so each was a separate way to lose the model.

| Side | Check | What passes it |
|---|---|---|
| Coordinator | `find_exit_delay` | Every end of the job: a rule's decision, a fatal error, a finished generation |
| Agent | `Departure` | Every outcome that ends only this agent |

A decision to end is made again after the delay, so a job whose silent spare returns continues. An outcome
stays pending. If the commit is incomplete even with the leaving hosts, all their pieces are copied, and only
then may the job end.

A signal to another host used to replace the running attempt, which canceled up to 8 unfinished pieces per
receiver. In a slow wave of signals no large piece might be completed. An attempt now finishes its first stage,
and treats a receiver that leaves as a source. This was shown on the decision rule, not on a cluster.

## Suspected losses

| Suspicion | Result |
|---|---|
| Files at `commit.url` are checked only by size before hosts leave | True, and [fixed](../bugs/unverified-pieces.md#corrupt-file-at-commit-url) |
| Members with a signal refuse the copies of a repair | True, and [fixed](../bugs/competing-copy-requests.md#leaving-members-refuse-repair) |
| A coordinator that is killed during an outage of etcd has no successor | True: only etcd elects one. Leaving hosts now [copy without it](../bugs/competing-copy-requests.md#hand-over-without-coordinator) |
| Leaving hosts outlast `--wait-timeout` | Intended, while an agent could take their last copies: the exit at that timeout [lost commits](../bugs/exit-without-release.md#wait-timeout-ends-running-hand-over). Without such an agent, their waits are bounded |

## Wrong guesses

- "All hosts received a signal" first meant all running ones. With two of five restarting, the other three
  exited at once. My first fix compared with the last generation's host count, and a test still failed: a
  generation of three had begun in the 100 ms between the crashes and the signals. The head now has its
  host count, and the leaving hosts wait 20 s for an absent member.
- The same rule ignored a failed hand-over to an agent without workers. The test with a full disk found it.
- That wait then never ended if an earlier host had left, because an exited agent's time since its signal
  came from its last heartbeat. A test hung in one of several runs.
- I designed an agreement inside the evaluation, so that hosts could stop it at the same batch.
  [Commit on failure](commit-on-failure.md) made it unnecessary: a stop ends the generation, and the same
  members, leaving ones included, commit their live state. It counts as a recovery.

## Measurements

`marketplace` on 8 separate machines of 2 cores, with links of about 145 MB/s, and
`python -m benchmarks.multihost.run_faults --faults preempt`. Each disk was deleted when its agent exited,
and an empty host started 15 s later.

| Half of 8 hosts, 1 GB each (`--rows 14000000`), 120 s of notice | First | Second | Third |
|---|---|---|---|
| Hand-over, both stages | 3.6 GB in 8.7 s | 4.1 GB in 8.0 s | 4.1 GB in 9.6 s |
| Signal to proof | 15.6 s | 15.6 s | 16.4 s |
| Signal to the last exit | 20.8 s | 20.8 s | 20.7 s |
| Steps replayed | 0 | 0 | 0 |

The last commit, at step 855, had the reference's digest. In that run every leaving host still stayed for 20 s.

One host of 8 with 2 GB exited 10.1, 13.4, 17.7 and 17.9 s after its signal, with no step replayed. 0.3.0
needed 46.6 s. The time is that of the commit; the hand-over took 0.08 s in the one run where I read it.

The fault injection ran 56 preemptions in four jobs, 48 of them with another fault, with no violation.

Not covered: a notice that ends during the first stage loses the model if three or more hosts leave. At
31 GB per host the last commit alone takes most of 30 s. `commit.url` is the remedy there.

## Details of the implementation in 0.5.0

### Leaving hosts

An agent that gets SIGTERM assumes that its disk is deleted when it exits, as on a spot machine. Training stops, and a
running evaluation or export is repeated later. The links then serve one priority at a time:

1. **The reported commit becomes readable without the leaving hosts.** The remaining hosts copy only the pieces that
   they lack, even if they are too few to train. Within the commit's loss tolerance, they lack none.
2. **The finished steps are committed.** That commit is reported, and replaces the previous one, only once it is
   readable without the leaving hosts too. If the notice ends first, or its copies fail, the steps are replayed.
3. **The remaining hosts verify their pieces,** for which each reads about its committed rows from its disk. Then they
   copy the pieces that let the commit survive one more loss.

Training then continues, and the agent exits with status 75. If the others can repair the redundancy quickly, it stays
for that, until at most 20 s after the signal. An agent without commit files exits at once.

While another agent could take its files, an agent never exits before these steps are complete: not without etcd,
or while the remaining disks are full. `stop`, the wait timeout, an error and the end of the job all wait
for them, and `status` names the obstacle. Only a second Ctrl-C or SIGKILL ends it earlier. A notice that is too short
for step 1 loses the commit.

**Receivers.** Any connected agent without a signal is one, also one with `--workers 0` or one that starts during
the notice or a `stop`. After a second, a receiver gives up copies that run at under a quarter of the link's rate, if
another source or receiver can replace them. After three such attempts, copies run to their end. Idle
receivers repeat late copies, also those that have joined or failed meanwhile. A disk that blocks for two host timeouts is left
out if another exists.

**With `commit.url`,** no copy is needed. The agent reads back the files that it has cached, and replaces corrupt
ones at the URL. If it cannot read the URL, another agent does that, and if none can, it exits after three host timeouts.
If the coordinator cannot read the URL for two host timeouts, the remaining hosts copy the cached files instead.

| The agent waits for | Until |
|---|---|
| A last commit that stalls, or that etcd does not store | Two host timeouts, or one for etcd, if several hosts are leaving or redundancy is missing. If all are leaving, two progress timeouts |
| A last commit during an outage of `commit.url` | The progress timeout after the signal |
| Members that wait for samples | One host timeout. A recovery then commits their steps without input |
| A coordinator | The wait timeout after the signal. After two host timeouts, agents without one make the copies themselves, but release nobody |
| A successor, if it is the coordinator | An agent with workers and no signal connects or stores in etcd that it could be elected, or the wait timeout. It releases the other hosts meanwhile |
| An absent receiver, if all connected agents have the signal | The progress timeout for a paused or cut-off one, and 20 s for one that has exited. The agents then repair the commit's redundancy and exit, and **their disks must be kept** |

If the connected agents cannot restore the commit, `stop` waits for absent ones, which may be leaving: up to the
progress timeout for one that accepts connections, and 20 s for one that does not answer.
