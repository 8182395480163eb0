# Core rotation

## Problem

The cores were idle for 18% to 27% of a run of PyTorch models on an otherwise idle virtual machine (EPYC family 25). A loop of
multiply-adds on 16 virtual cores showed why: at any time 2 to 4 of them ran at half speed, for about a second each, because the
hypervisor had put them beside another busy hardware thread. The guest kernel sees no difference between them.

A host of 4 workers has 16 micro-batches per step. In lockstep that is one task per worker, so one slow core doubles the model's
time on all hosts. The first guesses, the wait for all parameters and the latency of the dense sums, account for little of it.

## Options

Expected time of the micro-batches on the slowest of 4 hosts, computed for 3 slow cores of 16. Without a slow core it is 1.

| Option | Time | |
|---|---|---|
| One task per worker, and TorchRec's ranks | 1.96 | |
| Single micro-batches, or groups of 2, 1 and 1 | 1.5 | It loses most of lockstep's gain. Branch `experiment-shrinking-groups` |
| The same, and a slow worker declines the last ones | 1.4 | Not built |
| **Rotation** | 1.26 | Each worker gets its host's mean speed, for any task size |
| The mean speed of all hosts | 1.10 | The load balancer reacts after 7 steps, when the slow cores are others |

The template moves each worker that is in a micro-batch to the core of the next one, and restores its affinity at once. It is idle
otherwise, and it reaps the workers, so no PID can be stale. Since it only permutes the cores that the kernel has chosen, it needs no
rule for shared or spare cores. Workers stay within one L3 cache. A large `mlp` also has one task per worker, and is rotated too.
`deepfm` has many short tasks, and is not.

## Measurements

DIN on one host of 4 workers with a batch of 1,024, on a busy EPYC of family 26. Core microseconds per sample, alternating runs:

| | Idle, without | Idle, with rotation | Total, without | Total, with rotation |
|---|---|---|---|---|
| As the machine was | 30; 27 | 15; 18 | 284; 286 | 259; 281 |
| A real-time process takes half of one core | 67; 78 | 32; 30 | 311; 380 | 337; 326 |

`mlp` with 3.9 million parameters on `multihot`, 4 hosts of 4 workers, on the same machine with its other 16 cores busy:

| | Without | With rotation |
|---|---|---|
| Median step, ms | 80.0; 80.3; 81.1 | 73.7; 73.8; 81.6 |
| Idle while another worker of the host runs the model, us per sample | 21; 22; 21 | 12; 11; 11 |

Most of the remaining idle time is spent waiting for a slower host. Passing micro-batches to another host was not built: 17 take
4 workers as long as 20, and in lockstep all of them have begun when the delay becomes visible.

On the machine of the problem, the idle time of DCN, attention, DIN and HSTU fell from 18%, 19%, 21% and 27% to 10%, 11%, 14% and 18%.
That compares two versions with many other changes. Rotation was not measured there by itself.

## Index tasks

An index task of a later step was released when a step ended, and ran in the wait for the next replies. It takes up to 11 ms, and
one worker began its only task that much later. For PyTorch models it is now released with the micro-batches, whose priority is
higher. Idle time beside the host's own micro-batches, us per sample, in alternating runs on 4 hosts of 4 workers:

| | Before | After | Of a total of |
|---|---|---|---|
| Attention | 25; 16 | 11; 12 | 414 to 485 |
| DIN | 18; 22 | 16; 15 | 359 to 394 |

The step times differ by less than their noise.
