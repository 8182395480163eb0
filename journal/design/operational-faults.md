# Outages, stops, full stores and restarts

## An outage is recognized by its cause

In 0.2.0 an S3 outage at startup gave exit status 2, which no supervisor restarts. The output check,
the warm start, the `commit.url` lease and the region lookup each wrapped every `OSError` in
`InvalidJobError`. Only the input reader told transient errors apart, and it did not retry at startup.

| Option | Result |
|---|---|
| A second exception type at each `except OSError` | Not built. There are over 30 such clauses, and each new one could repeat the fault |
| More attempts in the AWS SDK | Not built. The wait would be silent, could not be canceled, and would not cover NFS |
| Inspect the exception chain where an exit status or a recovery is chosen | Chosen (`outages.py`). Wrappers keep their messages |

Arrow gives the S3 error type only as text. A 503 without a body arrives as
`UNKNOWN (HTTP status 503)`, not as `SERVICE_UNAVAILABLE`, so the tests use the real client.

## A stop outlives the run

The coordinator deleted the stop request when it ended the run, and the agents exited with 75, which
asks for a restart. Now only `shardembed resume` or a finished job deletes it. For a restarted agent:

| Option | Result |
|---|---|
| Exit with 75 again | Not built. A supervisor would loop forever |
| Wait for `resume` | Not built. It would hold the machines that the stop should free |
| Exit with 0 | Not built. A pipeline would take it for a published model |
| Exit with a new status, 4 | Chosen. The agents that were running still exit with 75, as documented |

In Kubernetes, status 2 means both an invalid job and one refused host. A separate status would break
documented scripts. `FailIndex` on 2 would leave a first start below `--min-hosts`. So the example
retries per index, and an invalid job costs 4 more starts per pod. This has not run on a cluster.

## A full disk hid its own report

Agents of `train` report through `status.json`, on the disk that is full, and the coordinator retried
the refused SQLite write without recording why. The launcher now probes the disk when the status is
stale. `JobMetadata` keeps the failure of a retried write, which also names etcd's NOSPACE alarm.

## One bcrypt hash per client

A client abandoned an authentication after 1 s and sent another, while etcd still hashed the first.
The tests had hidden this with `--bcrypt-cost=4`. Backoff alone would still discard finished hashes,
so the request now runs in its own thread, outlives the call, and is shared by all threads.

One etcd 3.4.23 member at cost 10 and all clients on the same 2 cores, one run each. Clients started
no call after 25 s.

| Clients | 0.2.0 | Shared request |
|---|---|---|
| 64 | 51 connected in 26 s; 51 s of etcd CPU | All in 2.5 s; 4.7 s of CPU |
| 300 | 30 connected in 32 s; 59 s of CPU | All in 11.9 s; 22 s of CPU |

That is 73 ms per client at both sizes, so 2 cores need 11 s for 300. The backoff applies only after
a failed request, and was not measured separately.

## The wait at a restart

A restart expected the larger of `--min-hosts` and the last generation's host count, so a job that had
continued without a destroyed host waited for it at every restart. It now expects the last
generation's count. A host that is destroyed while the whole job is down still costs one wait of
20 s, because nothing distinguishes it from a slow one.

## Details of the implementation in 0.5.0

### Faults

| Fault | Detected by | Then |
|---|---|---|
| A worker is killed, or a connection breaks | The agent, at once | The same hosts commit the last finished step and continue |
| A worker hangs | Its task uses no CPU for 3 s, or for 4 steps if that is longer, and no worker of its host waits for a core. Or it stays stopped for the host timeout | The same, after the worker is killed |
| A worker crashes, as with SIGSEGV | Its agent, at once | The same hosts roll back to the last commit, and the worker's host reloads every row |
| An agent exits | Broken connections, at once. The coordinator's lease takes up to the host timeout | A spare or the remaining hosts load its shards, unless it returns in time |
| A host hangs, loses power or is cut off | No heartbeat for the host timeout | The same, after a wait. It joins at a commit if it returns later |
| Two hosts cannot reach each other | A stalled host pings the peers that it waits for, with 2 KiB or a jumbo frame to detect a wrong MTU | Probes leave out one of them until the link works |
| The coordinator is lost | Its lease expires, or it resigns because most hosts, etcd or a storage are out of its reach, but not of the other hosts' | Another agent is elected and adopts the generation. If the coordinator held shards, its loss is also that of a host |
| A disk is full or fails | The failed write | Its copies go to other hosts, and a spare replaces its host. With fewer than 3 working disks, or fewer than all of 1 or 2 members, nothing is committed: the job names the disk, and retries every 10 s until the wait timeout. With `commit.url`, commits need no local disk |
| The state directory of `train` is full or read-only | The launcher, after 1 s without a status from its agents | `train` and `status` name it. The job continues when it can write again, or exits with status 75 at the wait timeout. A start on a full disk exits with 75 at once |
| An agent of `train` cannot start again, or keeps exiting | The launcher | It retries, and names the cause if the job waits. At the wait timeout it exits with status 75, or with 2 for invalid input. An agent that exits 5 times ends the run too, if no new step is reached within that timeout |
| etcd raises its NOSPACE alarm | The refused write | Nothing is committed. The job names the alarm and its remedy, and continues when the alarm is disarmed |
| The storage of the input, output, warm start or `commit.url` is down | A connection failure, disconnected mount, timeout, HTTP 5xx, 408 or 429, `EIO` or `ESTALE` | The job names it and retries, at startup too. It exits with status 75 at the wait timeout. Other errors, such as denied access, are not outages |
| Only some hosts cannot reach the input, warm start, output or `commit.url` | After a failure, every agent reads 16 KiB of the input file that failed, of up to 8 patterns and, before the first commit, of the warm start, writes as much to `commit.url`, and checks its access to the output. It decodes the rows that could not be decoded, and after a failed export it writes a probe file to the output | A host is left out once its check has failed for two host timeouts while another host's works, if enough hosts remain. It joins when its own works |
| An input file is missing, denied, corrupt or changed | The host that reads it, and then the same checks | If other hosts can read the file, that host is left out. Otherwise the third failure ends the job with status 2. `train` ends at the first |
| `commit.url` or the output is another directory on some hosts, such as a copy | After a failed commit or export, every agent looks for the coordinator's latest fence or attempt file | The job uses the directory of most members of the last commit, or else of most hosts, and leaves out the others. If the groups are equal, it waits |
| No plan fits because of a host's small memory or disk | The plan search | That host is left out if the others suffice. It is tried again when its disk has 10% more space, and every 5 minutes |
| A replica differs from its owner | Checksums at each commit | All hosts reload every row of the last commit |
| Writes to a state directory block | Its agent, after an eighth of the progress timeout, and at least two host timeouts | It resigns as coordinator, and new generations leave it out while they block. A generation that has stalled for two host timeouts ends if enough hosts remain whose disks have worked for that long and which can restore the commit, unless most hosts are affected or a stop or a signal needs its steps |
| Anything else stalls | No progress on any host for the progress timeout | A new generation, without a host whose threads are stuck. That agent exits with status 75 |
| An invalid row, NaN or an exception in the model | The host that meets it | All agents exit with status 2 or 1. The last commit stays. A failed allocation counts as a worker fault instead |

A host that fails repeatedly is left out for 1 s, then 2 s and so on up to 30 s. From the sixth worker fault at
the same step, all hosts that had one are left out together. If too few hosts remain, the wait timeout ends the job. A slow host is replaced, removed or given less work.
`status` and a `waiting` event name each host that is left out for its links, storage or size.
