# The embedded metadata store and the etcd client

## Problem

The agents of `shardembed train` share one SQLite file. A suspended agent must count as a failed
host, and the others must raise the generation without it. SQLite's write lock belongs to a process
and has no timeout, and SIGSTOP cannot be masked. An agent that is suspended inside a transaction
therefore blocks every other agent's lease renewal and the recovery itself. That window is mostly
the fsync, at whose return a pending stop signal takes effect.

## Options

A writer ran transactions in a loop and was suspended at 30 random times. Another process then tried
to take the write lock for 0.5 s.

| Option | Blocked | Notes |
|---|---|---|
| SQLite in the agent's process | 29 of 30 | An agent writes far less often, so the real risk per pause is lower, but the block lasts as long as the pause |
| **SQLite in a detached process per client** | **0 of 30** | Medians on a loaded machine: open 47 ms, `get` 0.06 ms, renewal 0.08 ms, durable transaction 2.2 ms |
| One server in the launcher | not built | The launcher becomes a single point of failure, and `status` and `stop` need to find it |
| No locks: compare-and-swap by renaming a head file | not built | Never blocks, but is a new storage engine with its own fsync order and garbage collection |

The process reads a whole request before it takes the lock and releases the lock before it replies,
so it never waits for its client while it holds it. It has its own session and is not a descendant
of the agent, so signals to the agent's process group or tree miss it. It exits at end of input.
Freezing a whole cgroup or network namespace still includes it.

Two lease details came from reasoning, and have tests. Renewals do not fsync, and a transaction
slower than 0.1 s extends all leases by its duration, so a disk busy with commit files does not
expire healthy hosts. Renewal times use the monotonic clock, and one in the future means a reboot.

## etcd

The client uses the JSON gateway through httpx. etcd3gw has one endpoint and no deadlines, so
failover and unknown outcomes would have been ours anyway.

- A repeated compare-and-swap would return False after its first attempt had been applied. A write
  is therefore repeated only after a failed connect, a refused token or `no leader`.
- Requests carry `hasleader`, so a member without a leader refuses at once instead of after 7 s.
- A transaction with only comparisons gets a range operation, so that it is a linearizable read.
- `wait_for_change` needs the store's revision, not that of the entries read: after a deletion the
  largest entry revision is older than the change, and the wait would return at once forever.
  `get_revision` is an empty transaction, which works for a user limited to one prefix.
