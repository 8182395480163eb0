# The loaders depended on the state of their process

All were found by an independent model-run test of 0.5.0. The tests are in `tests/export/test_serving_hosts.py`.

## A forked worker hung

**Cause.** A warm-up request started OpenMP's threads, for which the child then waited. A fork during a request or an
update of another thread also copied its locks.

**Fix.** Before a fork, the loader waits for its locks and ends the threads with `omp_pause_resource_all`. With an OpenMP
that lacks it, the child gets one thread. Always using one thread would slow down large requests, and
`torch.set_num_threads` also changes the count of threads that start meanwhile.

With three or more threads, the child then often failed with "Invalid thread pool" (106 of 150 forks with eight). PyTorch replaces a second pool at its first
use after a fork, and the new OpenMP threads raced for that. The forking thread now does it first, and none of 150 failed.

## A child spun in MKL after a thread's exit

**Symptom.** A child that was forked as a request's thread exited spun in MKL's `mm_account_ptr_by_tid`.

**Cause.** MKL frees a thread's buffers under a spin lock, after `Thread.join` has returned. The thread's OpenMP team exits later still.

**Fix.** A thread that has used a model ends its team when its Python state is deleted, and records its native ID. A fork waits until those IDs have left `/proc`, and
keeps further threads from exiting (`export/inference/thread_exits.py`). Four threads each computed a matrix product and were joined before each fork, on a loaded machine:

| Option | Children that hung |
|---|---|
| None | 58 of 138 |
| `MKL_DISABLE_FAST_MM=1`, set after the import of PyTorch | 68 of 112 |
| Waiting for the threads' IDs alone | 18 of 953 |
| Also ending their teams | 0 of 1,101, of which 409 without the join |

**Cost.** A fork waits up to 2 s after the last call of a native thread that outlives its Python state. Threads that use PyTorch but no model are not covered.
The first version took the end of each gevent request for the exit of the main thread, so each subprocess stalled the server for 2 s. An independent model-run test found that.

**Test.** `EXITING_THREADS` in `test_forked_worker_answers_and_updates`.

## A fork during `load_model(...).predict` blocked the child

**Cause.** The child had copies of the locks that another thread held: the model's, and those of imports and of the compiler.

**Fix.** Each call holds a lock of its thread, and a fork takes those of all threads. Taking each model's own lock would miss the others, and
deadlock if a model's code forks. Such a fork does not wait. The test is `tests/export/test_forked_predictions.py`.

## A fork starved while another thread predicted in a loop

**Found by** an independent model-run test of the fixes to 0.5.0. With each thread on its own core, a fork waited for seconds, or never returned.

**Cause.** The fork waits for each thread's lock. These locks are unfair, so the thread took its own again first.

**Fix.** A new call waits while a fork is pending. That costs one check of a lock per call. The test is `test_no_call_begins_while_a_fork_waits`.

## Another default dtype failed every request

**Cause.** Constructors without a dtype, in the loader and in the model, follow `torch.set_default_dtype`.

**Fix.** Both loaders run with float32 and the CPU as defaults. The dtype is global, so the last running call restores it.
Explicit dtypes in the graph would cover neither eager models nor promotions such as the division of integers.

**Cost.** In a process with another default dtype, other threads see float32 during a call. In three alternating runs
on one thread, a request of one row took 0.94 to 0.99 ms instead of 0.91 to 0.94. With 100 rows both took 1.1 to 1.2 ms.

## Invalid requests raised other errors

**Cause.** Only the decoder's errors became `ValueError`, not those of the program's assertions and lookups. NumPy refused
a tensor that requires a gradient.

**Fix.** The program's errors become `ValueError`, except a failed allocation. Such a tensor is detached.

## The first prediction repeated the draws of other threads

**Cause.** It built the module and ran it under a seed, and then restored the global generator. Only the user's own code can draw there.

**Fix.** A traced model is built without a seed, and its first call is seeded only if it draws, like any later one. The test is in `tests/export/test_random_state.py`.

## Cost of all these fixes for a request of 100 rows

Processes of 0.5.0 and of this code answered alternately on one core of a busy Xeon. These are the ranges of the median ratios of their CPU times, over
three pairs of processes, and six for `load_model` of `demo`. The row of `marketplace` is from before the last two optimizations.

| Model | `ServingModel`, Arrow | Lists | `load_model`, Arrow | Lists |
|---|---|---|---|---|
| `marketplace` | 0.93 to 0.97 | 0.98 to 1.02 | 0.98 to 0.99 | 0.99 to 1.02 |
| `demo`, 1 to 2 ms | 1.01 | 1.01 | 1.01 to 1.06, median 1.02 | 1.01 to 1.04, median 1.02 |

`load_model` of `demo` first had 1.06 to 1.08 with Arrow. Generator-based context managers, a readers-writer lock and the tensor that showed the default device were most of that.
