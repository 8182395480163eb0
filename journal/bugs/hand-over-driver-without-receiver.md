# Leaving hosts waited for an agent that reached no receiver

**Found by** an independent model-run test of [the copies without a coordinator](hand-over-needs-one-coordinator.md), before their release.

**Symptoms.** Three members restarted during an outage of etcd and got SIGTERM. Two had a broken link to the spare. In 2 of 5 runs, the third
copied nothing either, and the commit was lost.

**Cause.** `select_driver_id` ranked all agents whose attempt was due, also those that reached no receiver. Such a winner requested nothing,
and the others waited for it. No call was routed around the links, because only a coordinator or etcd named intermediaries.

**Fix.**

- An agent reports whether its latest poll found no receiver, and is then never selected. It still waits for the running attempt of another agent.
- Agents that have polled an agent, or answered its poll, are its intermediaries for two host timeouts. So a holder can poll the spare,
  and the spare can call that holder, through a third agent.

**Cost.** The copies can begin one poll later, since an agent is a candidate until its first poll has ended. Training sends no additional call.

**Tests.** `tests/cluster/test_hand_over_with_broken_links.py`.
