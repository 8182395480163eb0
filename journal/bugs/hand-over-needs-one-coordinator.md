# Leaving hosts handed over only under one coordinator, or under none

**Found by** an independent model-run test of 0.5.0. The manual had listed the second case as a limit.

**Symptoms.** Three members lost their route to etcd, and two spares elected a second coordinator. The members then got SIGTERM, and copied nothing in 80 s, although all
agents reached each other. Members that restarted during an outage of etcd exited at their wait timeout beside a running spare. Both lost the commit.

**Cause.** A coordinator copies only between the agents that send it heartbeats. The copies without one began only if no agent at all had a coordinator,
and only at addresses that a coordinator had named to the same process.

| Option | Result |
|---|---|
| Agents follow the newest coordinator that a peer names | No help if the remaining agents have none, and a second source of truth for elections |
| Every leaving host polls all agents | A million calls when a job of 1,000 hosts is shut down |
| **One agent requests copies for all that share no coordinator** | Chosen |

**Fix.**

- A coordinator that has no receiver, or whose copies have failed, has its own agent poll all known addresses. So does a leaving host whose coordinator is absent or stuck.
  One of them requests the copies, unless a single coordinator hears all holders and receivers. Agents of another run are ignored.
- Until those copies have ended, that coordinator suspends the last commit, publishes no head and does not end the job. Each new head repeats the attempt.
  No holder or receiver exits at its wait timeout during a copy.
- A receiver's own coordinator may send requests too. They would cancel each other forever, so a request cancels only one of its kind. Both kinds share a download.
- Agents store the addresses in `peers.json`, and forget one only while the job trains. An agent without a coordinator, and a waiting coordinator, call up to 16 absent agents
  every two host timeouts. Replies name such callers, so that hosts which restart on new ports find each other through any that has not.

**Cost.** When all agents get SIGTERM, the last commit waits for one poll: about a heartbeat interval, or half a host timeout if a known machine does not answer.
Three small agents on a busy machine exited 0.57 to 0.67 s after the signal, against 0.58 to 0.62 s (four alternating runs each).
While copies to a reachable agent keep failing, the last steps are not committed. Each agent writes `peers.json` when the hosts change.

**Tests.** `tests/cluster/test_hand_over_to_peers.py`, `test_head_waits_for_the_copies_to_agents_of_another_coordinator`,
`test_requests_of_a_peer_and_of_the_coordinator_do_not_cancel_each_other`.

## What no hand-over can save

- A signal in the first 30 ms ends the interpreter before it can install a handler, as SIGKILL does. After the job's end, no agent runs that could receive.
- If no agent knows a current address of another and etcd is down, there is nothing to connect to.
- A disk with another run has no agent of that run to hand over to. A member that took its head would be refused itself, and 0.4.1's archives of other runs
  [lost commits](merged-commit-chains.md). Its agent exits with status 2 at its start, and the message gives the command that continues its commit.
