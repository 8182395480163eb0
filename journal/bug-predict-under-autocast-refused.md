# A first `predict` under `torch.autocast` was refused

**Found by** an independent model-run test of the clients.

**Symptom.** A custom model was reported as changed. Built-in models and serving exports were affected
too.

**Cause.** The model, and the fixed samples that a load compares, ran in the caller's bfloat16 context.

**Fix.** `isolate_torch_state` and `run_program` disable autocast. A model's own autocast block still
applies.

**Test.** `tests/export/test_autocast.py`.
