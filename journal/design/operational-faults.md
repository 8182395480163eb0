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
