# A resume accepted a changed constant

**Found by** an independent model-run test of release 0.5.0.

**Symptom.** The loss called `torch.FloatTensor(values).clamp_(min=0.05)` or `torch.tensor(series)`. A resume with other values
published a mixture of both losses.

**Cause.** The graph's hash omitted a constant that the pass writes to, since it may be the memory of `torch.empty`. Of an argument that
a graph cannot store, it had only the type.

**Fix.** The recorder logs the reads and overwrites of each constant. If an initial value is read, the hash has all elements that were
not overwritten first. For a call with an opaque argument, it has the call's ATen operators and the tensors that they read.

Rejected: hashing the final values, which misses a constant that is read and then overwritten, and hashing only the elements that the fixed
micro-batch reads, which misses those of longer sequences.

**Cost.** Only such models have new hashes. Their commits of 0.5.0 are compared without these values once, and their run key changes. A scratch tensor that
the constructor leaves uninitialized and the pass fills through an index tensor counts as read, so the model is refused as unrepeatable.

**Tests.** `tests/models/test_written_constants.py`, `tests/compatibility/test_released_program.py`.
