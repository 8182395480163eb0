# Correcting a plan while the job runs

This design was removed after 0.3.0. [plan-changes.md](plan-changes.md) says why.

## Problem

The link probe takes a fraction of a second. In 13 starts on the same 64 machines it read 26 to 49
MB/s, and 0.30 to 0.68 ms per message. On 256 hosts, release 0.2.0 chose a route that was 37% slower
than the best, and kept it for the whole job.

## Options

| Option | Outcome |
|---|---|
| Scale the prediction by measured / predicted | Rejected on paper: it changes no ranking |
| Time every route at the start | Rejected on paper: each costs a generation, and most jobs already have the best |
| Fit a CPU, a byte and a message factor, and plan with the best fit | One step time cannot determine two link factors. `grid` wins under one explanation and loses under the other |
| Keep all explanations with their probabilities, try a plan whose expected gain pays, and return if it loses | Chosen. A second plan also separates the two factors |

The step time is a closed formula, so 7,000 explanations are one NumPy expression per plan.

## Runs on 64 machines of one core

One run each. The jobs are those of [message-batching.md](message-batching.md), and "large" has rows of
128 floats and batches of 4,096. Forced routes ran without commits, and automatic plans with default
ones. Times are medians, in ms.

| Job | `host` | `grid` | Automatic | Its prediction | Its steps until the review | Fitted CPU, byte, message factors |
|---|---|---|---|---|---|---|
| Narrow | 146 | 79 | `grid`, kept | 56 | 96 | 3.0, 1.2, 1.9 |
| Large | 365 | 446 | `host`, kept | 454 | 342 | 3.8, 0.69, 0.72 |
| Wide, with the probe's bandwidth multiplied by 5 | 183 | 241 | `grid`, **wrongly kept** | 111 | 263 | 5.9, 1.0, 6.3 |

The last run was meant to show a change of route, and showed a wrong prior instead. We had guessed
normal errors, twice as wide for messages as for bytes, so the review blamed the messages. Both now
have the same heavy-tailed distribution. With the numbers of that run, the review then chooses `host`.
That was not repeated on the machines.

The CPU factors are large because the tunnel preempts tasks on a host's only core. The link's time
is then partly counted twice.

## When to try a plan

| Rule | Result in simulated jobs |
|---|---|
| An expected gain of 5%, with normal errors of 0.8 for both factors | Tried a losing `grid` after a prediction that was 9% off, and missed messages that were 8 times slower |
| A gain of 5% with a probability of 25% | No needless trial, but the slow messages were missed again after a refit of the constants |
| The same with 10% | Both faults |
| 30%, or 3% once the prediction is off by a factor of 1.3 | Neither. Chosen |

The measurements of six jobs on 4 hosts led to no trial. After the model began to charge for few
rounds, it proposed another plan for three of seven, which had run with one or two rounds.

## A change waits for a commit

A new plan starts from a commit, and with one disk at 1 MiB/s release 0.2.0 waited 134 s for it. A
review now follows a confirmed commit, charges that commit's duration for each change, and is
postponed while commits take over 15 s and over 40% of their interval. A disk that slows down between
the review and the stop still delays training.

Routes, rounds and packing move no shard, so they could change without a commit. That needs a second
mesh and engine within a generation, and was not built.

## Limits

Errors that cancel, such as a third of the byte time and three times the message time, leave the step
time as predicted. A simulated job then stayed 24% behind the best route.
