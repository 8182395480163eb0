# Serving programs with shared state, foreign operators or hidden dependences

All were found by an independent model-run test of 0.5.0. The tests are in `tests/export/test_serving_program.py`.

## Concurrent requests shared a scratch tensor

**Symptom.** With an eager model that writes into a tensor attribute, 2% of concurrent responses had another request's features.

**Cause.** Only written buffers were copied for each call. The attribute became a constant of the program.

**Fix.** The exported graph runs once on copies of its stored tensors. Each one whose version counter has changed gets a
`clone` at the start of the graph. **Cost:** that copy, for each call of such a model.

## A custom operator made the export unloadable

**Cause.** The check loaded the program in the process that had registered the operator.

**Fix.** A new interpreter with only PyTorch looks up each operator outside `aten`, and the command refuses a missing one.
A list of namespaces would change with each PyTorch release. **Cost:** one import of PyTorch, for such programs only.

## A dependence on other samples began above the checked sizes

**Symptom.** A model that keeps the last 20 padded positions scored a row 0.32 alone and 0.45 in a batch.

**Cause.** The neighbors in the check had 9 elements, and its batches 8 samples.

**Fix.** A sample is also scored beside bags of 33, 129 and 513 elements, beside one just above each integer in the graph
up to 2,048, and in a full micro-batch. **Cost:** the export of a small
attention model took 1.18 to 1.26 s instead of 1.13 to 1.16, in three alternating runs.

## The dependence began above 2,051 elements

**Cause.** That limit was fixed, for the memory of attention, although most models are linear in the length.

**Fix.** The symbolic shapes of the program give its largest tensor at any length. Each integer of the graph up to the longest possible
bag is checked if that tensor has at most 2^28 values, and lengths of 2,049 and 8,193 are if it has at most 2^22. Checking all lengths is impossible:
attention at 2^20 elements needs terabytes. A server cannot answer such a request either.

## A valid model was refused

**Cause.** The example input had lengths of 1 beside full masks, and zeros as dense values, and the model runs on it.

**Fix.** The server's own code builds the example from a synthetic request.
