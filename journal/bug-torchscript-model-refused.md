# A TorchScript model is refused as not deterministic (open)

**Found by** an independent model-run test of the fixes for 0.4.1. 0.4.0 has the bug too.

**Symptom.** A stateless model with a `torch.jit.script` activation exits with 2, and the message blames random numbers or state.

**Cause.** TorchScript optimizes a graph after its first calls, which changes the bits of the gradient. A result would therefore
depend on a worker's earlier calls. The job trains with `PYTORCH_JIT=0`.

**Not fixed.** With `torch._C._set_graph_executor_optimize(False)` in the model's module, the job trains on one worker.
The switch is private, and was not adopted: it was not checked for every thread that runs a model, nor against the digests
and exports of scripted models that 0.4.0 accepted.

**Test.** `test_scripted_activation_is_accepted` in `tests/models/test_torchscript.py`, which is expected to fail.
