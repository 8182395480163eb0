# Faults on 500 machines

## The question

Above 66 machines, the only fault so far was the loss of a tenth, and the restore, the commit format and the coordination have changed since.
One machine cannot hold 500 agents, and the simulator has no real cores or links. On machines of one core, with default timeouts:

1. Does training continue, without a second fault, when the coordinator is paused, and when it wakes up?
2. Does it continue when a quarter of the hosts is partitioned from the rest, and do they return?
3. Does it recover when a contiguous third is destroyed, and are healthy hosts declared lost meanwhile?
4. Does every commit have the reference's digest?

## Method

495 agents had one core and 4 GiB each (EPYC of family 25): 468 members, and 27 hosts without shards. Three machines ran etcd, and two served the input.
1,000 machines were not tried: their start alone would have taken most of the available machine time.
The job was `marketplace` with seed 83, 936 million `block16` rows, batches of 14,976 in micro-batches of 32, and a commit every 20th step.
Its 30 files repeat, so that the reference fits 40 GB. Commits therefore had only 5 to 50 MB per host: this tests the control plane, not the restore's bandwidth.
The source was that of `6e2ba692`. Each fault occurred once, in one job, which was ended after step 200.

## Results

| Fault | Detected or elected, s | Planned | Restored | Next step | Next new commit | Replayed steps |
|---|---|---|---|---|---|---|
| The coordinator is paused for 35 s | 8 | Adopted at 19 | | No pause | 31 | 0 |
| 120 hosts and the coordinator are partitioned | 10 | 34 | 58 | 62 | 141 | 10 |
| The partition heals | | 121 | 133 | No pause until a planned one of 20 s | 175 | 0 |
| 156 contiguous hosts and the coordinator are destroyed, just after a commit | 10 | 23 | 89 | 92 | 136 | 0 |

Times count from the command that injected the fault, and are uncertain by a few seconds.

1. The pause caused no recovery, and neither did the old coordinator's return.
2. Training resumed, but 31 s later the new coordinator resigned, which cost another 55 s. [It had been given shards](../bugs/coordinator-replaces-straggler.md).
   The return of the hosts [overloaded the next one](../bugs/heartbeat-tree-collapse.md), whose successor adopted the generation.
3. It recovered. The first restore failed after 28 s, again because the coordinator had shards. No member exited, and the kernel killed none. The fullest host had 740 MiB free.
4. All 14 commits after step 0 have the reference's digest.

## What remains

- **A coordinator of one core is saturated at this size.** Without shards, its agent took 55% to 80% of the core, and steal time and the tunnel the rest. The first
  commit after a change of members took 34 to 47 s, and with the fixed interval it blocked one step for 23 and one for 34 s.
- The first coordinator resigned during the launch, when only 124 hosts reached it. Agents without a generation have no relays. That cost at most the 23 s of its term, in which the input was being listed.
- A plan's repair took 6 to 16 s in the coordinator's own process. No resignation fell in those periods, so it was not moved to another process.
- The returned hosts joined only after 110 s, together with a replacement of stragglers. The reason for that delay was not traced.
- A coordinator that loses its lease while it is paused logs no event for the end of its term.
