# Prefaulted pages left no memory for the compiler

**Found by** a model-run comparison of planned and measured peaks. No release has it.

**Symptom.** Under a limit of 1,597 MiB, a compiled job with a plan of 1,556 MiB had two OOM kills before its plan, and exited with 75.

**Cause.** The agent had faulted in 548 MiB when the model's compiler grew by about 600. Those pages are not returned.

**Fix.** Until the job is prepared, prefaulting leaves 768 MiB more. It does so for every model, because the first compilation of the kernels took as much.

**Test.** `tests/cluster/test_prefaulting.py`.

**Cost.** Up to 0.5 GiB of a host's pages are faulted in after the listing instead of during it. A compiler that needs more than this and a third of the remaining memory can still be killed.
