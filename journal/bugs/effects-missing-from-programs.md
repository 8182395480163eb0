# A compiled program lacked effects of the model's code

**Found by** an independent model-run test of release 0.5.0.

**Symptoms.** Under the default `"auto"`, a large job published another model than its code describes:

- `tensor.data = value` was dropped. A running mean stayed 0 instead of 0.157.
- A post-accumulate hook did not clip, and the gradient of a `backward()` in the forward pass was lost.
- A hook that held a buffer read its initial value in every step.
- `nn.Embedding(sparse=True)` ended the job instead of selecting tracing.

**Cause.** `make_fx` records ATen operators and nothing else. The only guard was one comparison, on values for which these
effects are nil or below 2%.

**Fix.** `compilation/eager_pass.py` runs the code at each launch, and accepts only calls from a list. The backward pass is captured
with the substitution of the dense tensors, and must make every call that the real one makes. A constant that shares the memory of a
dense tensor is refused. See [compiled-execution.md](../design/compiled-execution.md#what-a-program-may-contain).

**Cost.** Models with such an effect are traced, except for the hook with a buffer, which compiles.

**Tests.** `tests/models/compilation/test_generated_models.py`.
