# A frozen layer's cache kept its initial values after a warm start

**Found by** an independent model-run test of release 0.5.0.

**Symptom.** A model cached the output of a frozen tower, or took a view of its weight in the constructor. After a warm start it trained
on the random initial values, and its scores differed by up to 0.20.

**Cause.** The checks for hidden state exempted untrained tensors. The workers' template fills such a cache before any load.

**Fix.** `checks/retained_values.py` finds the tensors that the first pass reads more often than later ones, or that a pass reads
through an earlier view. The layout has the hashes of their initial values. A warm start or an import with other values is refused, as is a
pass that changes them. A cache of a trained weight that only `train()` clears is now refused too.
A frozen parameter's cache that `train()` clears is exempt, except in a compiled model (`"auto"` then compiles no warm start): the checks leave the module in evaluation mode, so
the hook runs after the load. The first version of the check refused it, which a second model-run test found.

Refusing every such model would have stopped cold starts, and nightly jobs with a fixed table, which were right. Loading before the first
pass would not suffice: graphs and programs store the view as a constant, and a resume has no warm start to read.

**Cost.** Five passes in a concurrent fork at the launch, for a model with an untrained tensor.

**Tests.** `tests/models/test_retained_values.py`.

## A message in the first pass counted as a cache

**Found by** an independent model-run test of resumes. No release has it.

**Symptom.** A model that logged a running mean once was refused, also with `"eager"`.

**Cause.** Any further read in the first pass counted, whether or not its result was kept.

**Fix.** A finding is confirmed by five more passes, which omit each read whose result the source shows to reach only an output (`models/text_conversions.py`).
Comparing the results for other values of the tensor was rejected: it would miss a cached `argmax` or threshold.

**Tests.** `test_read_for_a_first_message_is_no_cache` and `test_printed_cache_is_refused`.
