# A model that runs without shardembed

Scoring an export needed shardembed, Numba and the user's source files.

## The program

`EmbeddingBatch` calls compiled kernels, which `torch.export` cannot trace. A subclass computes the same
values from padded tensors. Lookups stay outside the program, so an update can replace rows in place.

- `len(dense)` fixes the sample count of a program. Refusing it would refuse ordinary code, so the
  export uses `Dim.AUTO`, records whether the count was fixed, and the loader pads.
- The first `get_bags` sliced each feature. With 600 tables the command took 21 to 29 s at any table
  size. With one index operation it takes 8 to 12 s on two busy cores, mostly for imports and tracing.

## The tables

One file per table would need a streaming safetensors writer and a second pass for the int8 scales.
Files of 2^22 values use the library, are written in parallel, and are the unit of comparison with a
base. Peak anonymous memory was 393 MiB for 0.15 GB of tables and 459 MiB for 1.2 GB.

An update compares the stored values, so an int8 update plus its base equals the full int8 export.
Symmetric int8 with one scale per row changed the AUC on MovieLens by -2e-6 to +9e-6 over the four
built-in models, so no offset or finer scale was tried.

## One decoder

The loader of 0.3.0 repeated the ID rules in Python, so that it needed only PyTorch. A test compared
both decoders on the forms that its author thought of. A review found ten differences, some silent:
float32 IDs, bytes with a separator, a dense vector that was too long.

| Option | Outcome |
|---|---|
| Fix the ten, and keep two decoders | Rejected. Each later rule must be written twice, and Python takes 6 to 15 times as long as `predict` |
| One scalar definition, compiled in training and interpreted in serving | Rejected by reasoning. It is as slow, and the list rules are regular expressions, which Numba lacks |
| A second, vectorized decoder in Arrow and NumPy | Rejected by reasoning. It would avoid Numba, but is still a second definition of `parse_id` |
| Copy the trainer's modules into the export (chosen) | A server also needs NumPy, PyArrow, Numba, msgspec and xxhash, and compiles for 12 s once |

The writer copies the import closure of `serving_model.py`, which the kernel cache already computes,
and renames the package after its contents. Pooling, weights and `exchange_bits` are shared too.

Median milliseconds on one thread, at a load of 22 on 32 cores. `predict` is from the same run.

| Workload, 500 rows | 0.3.0 (`predict`) | Calls of 64 samples | Calls of up to 512 (chosen) |
|---|---|---|---|
| `demo` | 39 (4.9) | 13.5 (6.7) | 3.8 (3.7) |
| `multihot` | 195 (20) | 46 (27) | 43 (32) |
| `marketplace` | 1,247 (84) | 168 (94) | 113 (68) |

A call of the program costs about 0.5 ms, so built-in models get larger calls. A factory's model keeps
the micro-batch size: the padded length of a sequence depends on it. The guess that 16 samples would
suit `marketplace`, whose padded input then fits the cache, was wrong: 195 ms (90). What remains there
is writing 20 MB of mostly zeros per call. Passing bags would change the program's documented arguments.

The property test found a bug that both sides now shared: a date in a weight column raised Arrow's
own exception.

## Updates

Copying each changed table would double a server's memory, since most rows change in a night. An
update is instead read and verified beside the requests, and written in place under a readers-writer
lock. The program, the index and the decoder are swapped under the same lock.

## Writing and loading the tables

3.1 GB on 4 cores of a busy EPYC of family 26, where a plain write and fsync of as many bytes took 1.4 to 4.9 s.

| Change | Gain |
|---|---|
| The writer copies rows straight from the mapped export. It had decoded its own row numbers as IDs, and pooled them under a lock | 4.5 s of the threads' time before |
| It writes the safetensors header itself, and then the arrays. The library copied each file twice with the GIL held | 4.5 s of the threads' time before |
| Both, in three alternating runs of the command | 13.8, 14.0 and 14.2 s to 10.2, 9.9 and 10.8 |
| A server loads its first files in four threads, into NumPy's huge pages. An update keeps one thread | 6.5 to 8.7 s before and 2.5 to 2.8 s after, but at a lower load, and not alternating |

Imports, tracing and the checks of the program take 4.5 s of the command. They precede the tables, so that a refusal writes nothing.

For `marketplace`, a server still takes 110 µs per sample against 33 for `predict`. Filling and gathering the padded input takes 40% of
the time of PyTorch's operators, which also run DeepFM in place of its kernels. A PyTorch ranker takes the same time in both.

## Guards

`torch.export` traces one path, and records the sizes that select it as guards. 0.3.0 dropped the
example inputs to save space, which also dropped the guards: `vectors[:, :5]` was off by 0.05.

Refusing every guard would refuse `positions[:length]`, whose guard is the limit of the module itself.
Comparing at fixed lengths alone would miss `[:, :300]`. The writer therefore compares the saved
program with the module at small sizes and on both sides of each constant in a guard, and skips sizes
that the module refuses too. Lengths 0 and 1 matter most: PyTorch assumes 2 or more, and records no
guard for `if length > 1`. A few harmless guards, such as that of `[:, 1:]`, are refused as well. Running
without guards would accept them, but then an untested length could be wrong instead of an error.

## Details of the implementation in 0.5.0

### Files

| File | Contents |
|---|---|
| `serving_model.py`, `serving_runtime_HASH/` | The loader above. It reads the formats `shardembed-serving-1` to `shardembed-serving-6`, each with its ID rules. Format 6 marks a program with `groups`, 5 a dynamic table, 4 a program with `masks` or a job with transforms, and 3 a model whose hashed IDs or `list_separator` the loader of 0.4.0 would decode differently |

### Latency and conversion time

Median milliseconds for a request of 500 rows as Python lists, on one thread of a busy AMD EPYC virtual
machine, with 200,000 table rows (`python -m benchmarks.micro.serving_latency`):

| Workload | `ServingModel.predict` | `load_model(...).predict` |
|---|---|---|
| `demo` | 3.8 | 3.7 |
| `multihot` | 43 | 32 |
| `marketplace` | 113 | 68 |

The first start of a server takes 14 to 17 s there, and 3 s with compiled kernels.

With 600 tables on two busy cores of an AMD EPYC virtual machine (`benchmarks.micro.export_paths`),
the command takes 8 to 12 s for both 0.15 and 1.2 GB of tables, in under 0.5 GiB besides mapped files.
