# Repeated bags

## Problem

In a ranking log the samples of one request share the user's bags. `dedup` already sent each of their rows once, but every
host still indexed, pooled and updated each lookup, and `pooled` sent each bag's vector and gradient ten times. The `requests`
workload has that shape: 10 samples per request, and 160 of 240 lookups on the user's side.

## Decision

A *run* is a bag and the equal bags that follow it in one micro-batch. Only its first bag is indexed.

- **Forward.** The input slice of a repeat has no source, and is a copy of the previous one.
- **Backward.** One task per round adds the gradients of each run with the kernel that encodes messages, so an inexact sum
  becomes an expansion. The result is a reference among the step's received gradients. Messages copy it, and local
  updates read it in place. Each gradient is still rounded by itself, so the digest cannot change.
- **Detection.** Nothing is declared. The first 64 samples of each feature are compared, and the others only if those gain:
  a run costs about two lookups. Accidental repeats in small tables are therefore mostly ignored.
- **Planner.** Its statistics omit repeats, except for the input and the dense model. Otherwise it would avoid `pooled` for the
  user's histories, and the hosts' counters would look like drift.

| Option | Why it lost, on paper |
|---|---|
| One request with ten uses | Helps only remote `pooled` bags. A local or deduplicated bag of 40 rows would still add 400 gradients |
| Add in place, at the end of the micro-batch | The vectors of a run have no room for an expansion, and every kind of model task would need the call |
| Send local sums to oneself | An extra message per round for all jobs, and no gain for `dedup` |
| Runs across micro-batches | Saves 12% of the user's lookups that remain at 64 samples, but a repeat would depend on another task |
| Sequences and weighted bags | Each ID has its own gradient, and their rows are already deduplicated |

## Result

`requests` with a million rows on 2 hosts of 2 workers, batch 2,048, on four cores of a busy EPYC of family 26. CPU microseconds per sample of all
processes during the steps, in alternating runs: 64.4, 71.0 and 56.4 with 0.4.1, and 48.2, 51.3 and 48.0 now. That is 1.34 times, with the
[faster updates](row-kernels.md#two-stages-second-attempt), and the target was 1.5. The wall times of that machine showed nothing: 24.6 to 30.3
thousand samples per second before, and 26.5 to 35.1 after. The exchange fell from 11.5 to 9.9 kB per sample.

Where nothing repeats, the search takes 0.36 us per `marketplace` sample in a batch of 256 and 0.15 in one of 1,024, which is under 0.5% of a step.

We had expected more from two thirds of the lookups. But a repeated row was already in the cache, and `dedup` already sent it once.
What remains is the candidates' rows, of which none repeats, and the dense model, whose group sums mix both sides.

With [factored gradients](factored-gradients.md), 8 million rows and 4 hosts of 4 workers on a busy machine, the median step took 87.5, 86.9 and 84.6 core
microseconds per sample, against 112.4, 109.2 and 106.3 with 0.4.1. That is 1.26 times. On 2 hosts of 2 workers the CPU time was 1.29 to 1.38 times lower.
The target is still missed: the dense layers, the sockets and the Python of each step take half of the time, and no repeat shortens them much.

A last series on 2 hosts of 2 workers, with 2 million rows, had mean steps of 21.6, 19.9 and 19.4 ms against 27.2, 24.0 and 24.5 with 0.4.1: 1.23 times.
On 4 hosts of 4 workers of an idle EPYC of family 25, the [committed rate](../../docs/performance.md#missed-targets) was 1.30 times 0.4.1's, and 1.33 before the final commit.

## Details of the implementation in 0.5.0

### Requests

The owner does not know which scheme made a request. Both sides derive the order of all vectors from
the list of requests, so a vector crosses with a 2-byte header and no identifier. The kernels sum
vectors where they lie, in table rows, gradient buffers and received messages.

A *repeated bag* equals that of the previous sample of its micro-batch, as the user's bags do in the samples of one
ranking request. Their gradients are added exactly before they are sent or applied, so no bit changes. A feature is searched
for repeats if its first 64 samples on the host have enough to gain, unless it is a sequence or has weights. `shuffle` separates such samples.
The lookups and bags that `plan` prints omit repeats.

`deepfm` stores neither a vector that has one source nor its gradient. It stores each sample's *factors*, from which the update or the
encoder computes that gradient (journal). This needs rows of at least 64 values, two features per group,
and sum pooling without weights.

Dense parameters are replicated rows of 128 values. Every host has a gradient for each, so they need no requests.

On the `grid` route, requests go to a relay, which is an owner to the hosts of its
column and a requester to those of its row. A pooled request then covers all shards of a column block
in that row. `exchange/relay.py` cuts it by shard, and merges the requests for the same row. Its complete sums
leave before a late host's vectors arrive (`exchange/relay_parts.py`).
