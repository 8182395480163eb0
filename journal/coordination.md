# Coordination

**Problem.** One elected agent must fence, plan, restore and commit for up to 1,000 hosts, hold no
state of its own, and never do work that grows with the square of the host count.

## Where commands and status travel

| Option | Why it lost or won |
|---|---|
| Plans and per-host results as etcd keys | Not built. A value is limited to 1.5 MiB, a transaction to 128 operations, and each commit would write 1,000 keys |
| The coordinator publishes a status record every 0.5 s, which doubles as its liveness signal | Not built. etcd does not compact by default, so even 300 bytes at that rate add 50 MB a day to a 2 GiB quota |
| The coordinator sends each host the plan | Not built. A plan and the address list grow with the host count: about 150 kB times 1,000 hosts is 3 s at the 50 MB/s of our test machines (computed) |
| **Heartbeats by RPC, commands through a tree of fan-out 16, results sent back directly** | Chosen. etcd sees one lease renewal per agent and interval, and one read and one write per commit |

The coordinator's pass (build the observation, decide, build the status) takes 0.35 ms of CPU for 64
hosts, 1.0 ms for 250 and 4.3 ms for 1,000, measured with synthetic heartbeats. A heartbeat is about
630 bytes and its reply 3.5 kB at any size, because the reply lists only the 16 busiest hosts.

The decision is a pure function (`cluster/decisions.py`). The script of a generation runs in a second
thread that the control loop can abandon: it needs no clean shutdown, since its next head update
fails the comparison on the generation.

## Who may replace the coordinator

The first design let any agent depose a coordinator that it could not reach. On paper it flaps: with
one broken link, the two ends depose each other forever, and a single isolated host deposes a healthy
coordinator at every timeout. Instead, the coordinator gives up its own key: when fewer than half of
the registered agents reach it, when its control loop stops, or when its script ignores an abort. A
coordinator that cannot do even that loses its lease. Agents only fill a vacancy.

## Mistakes that tests found

- **A pause of the whole cluster counted as a fault.** Timeouts already used a clock that stops with
  the process, but all leases had expired, and another agent won the election. Now an agent whose
  heartbeats are answered waits half a lease before it stands, so the old coordinator continues.
- **A restarted coordinator ended the job.** It won the election before its workers had reported the
  model, and could not plan. An agent that is not ready now stands later than the others, and resigns
  if it wins anyway. Electing only ready agents would be simpler, but at the first start the
  coordinator lists and samples the input while the workers import PyTorch.
- **A host with one hung thread cost three progress timeouts.** It still sent heartbeats, so it was
  selected again, and the next generation waited for the thread. It now reports itself as not ready.
- **Growth after a loss stopped training for a whole repair commit.** The restarted host joined while
  that commit was running, and the stop had to wait for it: one step in 17 s on a loaded machine.
  A host now joins after the repair.
- **Every host listed the input.** That reads every Parquet footer, or all of a text file, once per
  host. Now the coordinator does, and the others compare only names and sizes.
- **A coordinator that resigned could stay outside the job forever.** Agents read the store only after
  a failed heartbeat. A late reply cleared that flag just as the agent stopped sending heartbeats.
- **A NaN was taken for a network fault.** The host that found it closed its connections, a peer's
  report arrived first, and the next generation replaced the error. A fatal error now carries over.
- **Growth was counted as a recovery,** because the decision used a heartbeat from before the stop.
