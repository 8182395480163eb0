# Starting workers: accelerators, orphans and oversized jobs

## Backward passes after a fork

The template ran the model check and then forked the workers. If any backend reports a device, the
first backward pass starts autograd's device threads (`Engine::start_device_threads`), and every
later child refuses its own backward pass. No PyTorch model could train on a GPU machine.

| Option | Result |
|---|---|
| `CUDA_VISIBLE_DEVICES=""` | Does not cover other backends. Kept in addition, so that a factory cannot initialize CUDA before the fork |
| Start each worker as a new interpreter | Not built: seconds per recovery, and no shared pages |
| Run the check in a child of the template | Chosen. The template then runs one forward pass to load kernels for all workers |

`reference` had the same bug once it could compile, since the selection of a program forks. With an accelerator visible, `"auto"`
then traced the model and gave another digest than the cluster. It now runs the check in a child if the job may be compiled.

The check and the kernel loading took 0.28 s in one process and 0.64 s with the child, because both
processes initialized Numba. Loading the kernels before the fork gives 0.43 s (two runs each). `mlp`
and `deepfm` with the default loss use no autograd and no child. The tests register a simulated
PrivateUse1 device, which reproduces the error in 0.2.0. No real GPU was used.

## Orphans

The template noticed its agent's exit only when it next read its socket, which is never while
`model.factory` hangs. A watcher thread would need the GIL, so it uses `PR_SET_PDEATHSIG`. That
signal follows the parent *thread*, and any thread can replace the template in a recovery, so the
pool starts it from a thread of its own.

## Oversized jobs

| Input | Check | Refused after |
|---|---|---|
| `--hosts 10000` | The planner's fixed bytes per host and worker, against physical memory | 0.7 s |
| `hidden_sizes = [1000000000]` | Validation of the job file. A bound in the schema would also apply to stored jobs | 0.7 s |
| `hidden_sizes = [100000, 100000]` | A parameter registration hook, which runs before initialization touches the pages. It covers factories too | 4.9 s |
| Two ranges in a name; ranges in both table and feature names | Counted while they expand | 0.8 s for the first |

These checks ignored cgroup limits until 0.4.1: see [the bug](../bugs/unplanned-memory.md#unplanned-disk-space-and-size-limits).

## A large dense model

**Memory.** The template keeps freed memory, so that no micro-batch has page faults. Building MLPerf's DCN (62 MB) and sending its
values to the agent left a heap of 562 MB, most of it free. It is now trimmed once before the forks. The peak of 4 hosts of
4 workers fell from 10.1 to 8.9 GB, in one run of each with other changes between them.

**Launch.** With warm caches on 4 busy cores and under a profiler, 19.7 s passed before its first step. Nearly all of it is serial:

| Seconds | Work |
|---|---|
| 5.5 | Imports and cached kernels |
| 0.7 | The factory |
| 6.9 | The model check: tracing 1.9, repeatability 2.4, sample mixing 1.6, probes 0.8 |
| 3.2 | Selecting the program: its example, its key, and the comparison with the code |
| 3.7 | Planning, and seeding the tables |

Tracing now runs in a fork beside the other checks, which wait for it only when they describe the code. It starts before any backward pass, and finds
its own bag lengths. The program's key is computed beside the count of operations, for the first example, which nearly all models accept.
With one host of 4 workers on a loaded machine, three alternating launches took 9.7, 10.4 and 11.6 s before, and 7.9, 7.1 and 7.4 s after. That includes
other changes of the same day; the two forks had taken 2 s of CPU time.

Not built: loading the cached kernels beside the checks (an estimated 0.8 s), since a cold cache must be filled before the user's code is imported, and the test
for mixing in a fork (0.6 s), since an eager model's reads of files are recorded per process.
