# Batching small frames

## Problem

On many hosts a message costs more than its bytes: 0.33 ms on machines whose network is a tunnel on
their one core, the time of about 15 kB. A step has five all-to-alls (IDs, replies, gradients, dense
gradients with the summary, parameters), and the first task graph sent each frame as soon as the task
that wrote it had ended. A relay of the grid forwarded frames as they arrived, so its second hop had
one message per source, almost as many as the `host` route.

Only two all-to-alls depend on each other in a step: gradients and the next replies, and beside them
dense gradients and parameters. Column splits under row-wise Adagrad add a third. Synchronous
training needs those two, so the remaining cost is the number of messages.

## Options

One run each on the same 64 machines of one core, `marketplace` with 32 million rows, one round, no
commit in the timed steps. The runs of each job ended with one digest. "Narrow" has rows of 16 floats,
a small dense model and batches of 2,048. "Wide" has rows of 128 floats and batches of 1,024.

| Job | Route | Batching | Messages per step | Median step, ms |
|---|---|---|---|---|
| Narrow | `grid` | Senders only | 11,900 | 111 |
| Narrow | `grid` | Senders and relays | 3,900 | **79** |
| Narrow | `host` | None | 20,400 | 164 |
| Narrow | `host` | Senders | 16,500 | **146** |
| Wide | `grid` | None | 19,900 | 254 |
| Wide | `grid` | Senders and relays | 10,400 | **241** |
| Wide | `host` | None | 20,400 | 214 |
| Wide | `host` | Senders | 16,500 | **183** |

The two narrow `host` runs had different plans: the faster one sent 6% more bytes.

**Relays wait for their row.** A relay counts the messages of an all-to-all that it must send along its
column, its own too, and flushes the column after the last. That adds no dependency, since each
destination needs all of them. Only true all-to-alls can be counted: samples and block sums are
forwarded at once. By itself it saved 29% of the narrow step.

**Senders wait during tasks that send more.** Frames stay queued while the worker's next task encodes
vectors or updates rows. That merged one all-to-all of five into another, and saved 11% to 14%. We
had expected two: dense gradients with gradients, and parameters with replies.

A connection with 64 kB is always flushed, so large messages wait for nothing. That is why the wide
grid gains only 5%.

A plan with tables on `host` and dense traffic on `grid` also sent empty replies and gradients through
the grid in every round. They were removed without a measurement.

## Not tried

IDs are three steps ahead and could share the messages of the gradients. In the first steps, and
whenever the input is late, no gradient follows them, so they would need a timer.
