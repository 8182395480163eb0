# Launch time and the kernel cache

## A cold cache

The kernels of a `marketplace` job took 110 s of CPU to compile: 67 in the worker template, 16 in
the agent, 15 for the model and 10 for the input. The slowest single kernel took 15 s. The page
decoder adds 8 to 24 s. Every local host compiled all of them, one after the other.

| Option | Outcome |
|---|---|
| A list of kernels and signatures in the repository | Not built: every edit of a kernel could make it stale |
| One lock for the whole cache | Not built: compiles once, but on one core |
| **One lock per kernel, and one fork of the template per core** | Chosen. Every fork runs the same loader functions. It skips a `load_kernel` whose lock is held, and leaves a sequence of dependent calls to the process that is ahead in it |

| Cold start of a small job | Seconds to the first step |
|---|---|
| Before: 2 hosts, 16 cores with about 3 busy processes each. Includes a reference run and an evaluation | 146 |
| After: 2 hosts, the same cores, two runs | 21, 42 |
| After: 4 pinned hosts of 4 workers, 16 free cores | 28 |

The locks are POSIX byte-range locks on one file. A fork would inherit an `flock`, and so would keep
it after its owner's death. A waiter compiles for itself after 120 s, because the owner may have been
stopped. Loads take a shared lock: Numba writes its index before the code, so an unlocked reader
could load the file of an earlier version.

Model and input kernels are compiled only if the job uses them. Those of relocation and clipping,
about 12 s of CPU, are compiled for every job. `tests.support.warm_kernel_cache` takes 138 s on two
shared cores.

## A warm cache

| Change | CPU seconds |
|---|---|
| Rare garbage collection during the template's imports (medians of 3) | 2.97 to 2.38 |
| The planner's sample uses the page decoder, and one reader per thread instead of 16 | 2.5 to 1.0 |

Seconds from launch to the first step:

| Job | Runs |
|---|---|
| `marketplace`, 4 hosts of 4 workers | 6.3, 6.2, 6.3. On a shared machine 9.4, 6.4 |
| `marketplace`, one host of 16 workers | 7.2, 6.7, 7.4 |
| `marketplace`, one worker that may use 16 cores | 7.3, 9.0 |
| `marketplace`, one worker pinned to one core | 14.4, 13.6, 15.7 |
| 1,024 `demo` samples, one worker | 3.6, 4.2, 4.2. Release 0.2.0: 3.1, 2.5, 3.7 |

The pinned worker misses the target of 10 s. Its agent and template take 6 s on their one core, and
initializing 8 GB of rows took 5 to 12 s more. Only initializing rows on first use would remove that.

The small job is still about 1 s slower than in 0.2.0. We guessed that loading the kernels after
importing PyTorch was the main cost, but it takes 0.6 s, against 1.4 s for that import and 1.1 s for
the other imports. All of these are mostly Python code, so threads were not tried.

## Loads that LLVM deleted

Three benchmark runs of `narrow` on an EPYC of family 25 ended with three different digests, none of them the
reference's. On family 26, all tests and runs were right.

| Guess | What refuted it |
|---|---|
| A race, since the steps took only 17 ms | With `NUMBA_CPU_NAME=znver3` and its features, 4 slow cores of family 26 failed too |
| Memory that the calibration leaves uninitialized, since short jobs skip it and were right | The calibration only changed the plan. Every wrong run had `packing`, and a forced one failed in each run |

The digests differed because each start placed the tables differently, and only gradients from other hosts were wrong.
`update_rowwise_shard` lost the low 24 bits of a packed gradient of 16 columns.

`opt -opt-bisect-limit` led to InstCombine, which was right to delete the load: its pointer was
`getelementptr i8, ptr null, i64 %address`. Numba generates code for each callee, and later links the same module into its
callers. By then CodeGenPrepare has rewritten `inttoptr (address + offset)` as `getelementptr (inttoptr offset), address`,
which is valid only if no optimization follows. The caller has a constant width, so the loop over columns runs once, `offset`
becomes 0, and the pointer is based on null. Whether the sum is rewritten depends on the CPU's unrolling thresholds.

The defect is not one of AVX2. A callee of eight lines shows it on family 26 too (`tests/jit/test_inlining.py`), and any kernel
that adds an offset to a raw address was exposed. The [earlier miscompilation](dense_model_speed.md#a-miscompilation) has the same
signs: 16 lanes, one iteration, and a result of `poison` after inlining.

| Option | Outcome |
|---|---|
| Rewrite the decoder until the symptom disappears | Rejected: that was the earlier fix, and it left the cause |
| The attribute `null_pointer_is_valid` on every function | Not built: Numba has no option for it |
| Link a copy of each module from before code generation | Not built: it replaces a private method of Numba |
| `-addr-sink-using-gep=false`, with which the pass keeps integer sums | Chosen |

With that option and code for `znver3`, 27 jobs on 3 hosts had the digest of the reference with AVX-512. They covered 16 widths from 1 to 256,
five optimizers, both weight formats, packed and unpacked messages, relocation, column shards and `exchange_bits`. `tests/avx2` runs
16 random plans with such code against the native reference, and fails without the option. Its compilation takes 5.5 minutes of a core.

Its cost is within the noise of a busy machine. On 2 hosts of one worker, in microseconds of tasks per sample and alternating
runs, `marketplace` took 73, 75 and 72 before, and 65, 74 and 103 after; `narrow` took 26, 21 and 39, and then 27, 26 and 28.

Since a new LLVM can miscompile both a cluster and its reference, `pyproject.toml` bounds Numba and llvmlite to the tested minor releases.

## Details of the implementation in 0.5.0

### Containers and resource limits

- Compiled kernels are cached in the first writable one of `NUMBA_CACHE_DIR`, the installed package,
  `~/.cache/numba` and the temporary directory. The first run compiles them, which takes about 30 s
  on 16 cores and 2 minutes on 2. Hosts that share a cache share that work. The cache also holds up to 256 MiB of
  compiled models: without the model's entry, a host needs g++.
