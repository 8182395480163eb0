# A generation that outlives its coordinator

**Problem.** On 996 hosts, losing a coordinator without shards cost 69 s. The members trained on for
29 s, and its successor then rolled them back and planned for 32 s, for the same members. A result that
could not be delivered also ended the generation, so a commit in that time failed it sooner.

## Options

| Option | Outcome |
|---|---|
| A new generation with [a commit on failure](commit-on-failure.md) | Replays nothing, but stops all hosts for a commit and reconnects the mesh. It remains the fallback |
| A standby that mirrors the driver's state | Not built: a second protocol, and 128 to 255 hosts have no standby |
| The plan and the cluster state from the last manifest | Not built: a generation can train for a whole interval before it has a manifest of its own |
| The same record in etcd | Not built: a value is limited to 1.5 MiB, and the plan and statistics grow with hosts and tables |
| The record in the `Train` broadcast | Not built: the tree would send it 16 times per hop, on the critical path of every recovery |
| **The record on host 0, and the last results on each member** | Chosen. One copy suffices, since losing host 0 ends the generation anyway |

## Protocol

1. Before `Train`, the driver stores a `TrainingRecord` on host 0: its state, placement, cluster state and ID rules.
2. Each member keeps its last three results (two commit parts, and that of `Train`), and repeats a
   delivery until it succeeds. Its heartbeats carry its host index for as long as it can be adopted.
3. A new coordinator that hears all members of the stored generation increments `term` in the
   generation record. The transaction compares the coordinator, the generation and the head.
4. It broadcasts `Adopt`. A member accepts only a higher term, and sends its retained results again.
5. If the head is of this generation, it repeats that head's confirmation from the members' parts.
6. It enters the driver's commit loop. Any error before that is a fault, and a new generation follows.

Only training with steps can be adopted. Planning and restoring start again, and so do the final evaluation and
the export, at which point every step is committed. A member can adopt too, and keeps its shards until
the next generation.

## Why it is safe

Let A be the old coordinator, which may still be running, and B its successor.

| Claim | Reason |
|---|---|
| A publishes no head after step 3 | `publish_head` compares the generation record, whose term has changed. This is the comparison that fences an older generation |
| B knows the last head of A | Step 3 compares the head, so a write of A that is in flight is either in B's result or never applied |
| No two coordinators share a term | A transaction with an unknown outcome is not settled by value, which two candidates could share. It is repeated with the next term |
| Two manifests of one commit do not conflict | Both have the same parts, since a host has at most one unconfirmed snapshot. File names have a random suffix, and head files are written only after the swap. The losing manifest is unreferenced, and the next confirmation deletes it |
| A's late confirmation is harmless | It is of a head that was stored. A host ignores a view whose sequence it already has, and a deletion is safe however late it runs |
| B does not confirm other rows than the head's | It checks that each resent part has the head's generation and sequence. A host applies a view only to the commit that it wrote |
| No host follows both | `generation_id` contains the term, so after `Adopt` a host refuses A's commands, and B ignores results for A. A host that already has A's next command refuses `Adopt` |
| An emptied or restored store is not adopted | The nonce must match, a host refuses a term that is not higher, and B refuses if a host has a newer head or generation |

A can still end the generation on a host that has not yet heard of B. That costs a recovery, not a result.

`tests/cluster/test_adoption.py` kills A before the swap, after it, between the head files and the
views, and before the job's first commit. It suspends A on both sides of the swap and wakes it after B's
commit, kills B after steps 3 and 4, and kills a member during the adoption. `test_job_metadata.py`
delays A's write to both sides of step 3.

## Mistakes

- The control loop first made its usual decisions during an adoption. It saw a head without known
  redundancy, and stopped training for the leaving predecessor. It now looks only for faults until then.
- Resending all retained results would have let the evaluation of a warm start answer the final one.
  Only results with unique keys are retained.

[control-plane.md](control-plane.md#measurements) has the times.
