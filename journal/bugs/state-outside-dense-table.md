# Model state outside the dense table

**Common cause.** Only the dense table is exchanged, committed and exported. A module can also keep state in caches,
views, shared layers and its mode, so its results depended on the earlier calls of that instance.

**Current rule.** Each trace runs in a process that has run no pass, and includes `eval()` and lazily filled caches. The
model check refuses other state. Eager execution still needs the checks and copies described below. See
[model-identity.md](../design/model-identity.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="buffer-filled-by-train-method-reset"></a>

## A buffer that `train(False)` fills was reset

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model that merges low-rank weights for inference scored with their initial values.

**Cause.** Buffers were reset after the change of mode.

**Fix.** Evaluation and scoring reset them before it.

**Test.** `test_correction_for_inference_applies_to_metrics_and_scores` in
`tests/models/test_evaluation_mode.py`.

**Cost.** Earlier exports of such models get other scores: those of PyTorch.

<a id="conditional-data-write-unnoticed"></a>

## A conditional in-place write to `weight.data` was not noticed

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** With `if norm > limit: weight.data *= limit / norm`, `train` failed after its last step with
status 1, and `reference` exited with 0.

**Cause.** The statement changes neither the address nor the version of the parameter, and the fixed
micro-batches did not reach it.

**Fix.** Each training and evaluation micro-batch of a `model.factory` hashes the parameters before and
after, and a difference ends the job with status 2 and the name.

**Test.** `test_assignment_in_a_branch_that_the_check_misses_ends_training` in
`tests/models/test_model_state.py`.

**Cost.** Two more reads of the dense parameters per micro-batch. `predict` of a loaded model does not
check.

<a id="eval-override-differs-in-evaluation"></a>

## Evaluation skipped the model's `eval` method

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The summary had a log loss of 0.7212, and `evaluate` 0.3122.

**Cause.** Evaluation called `train(False)`, and a load `eval()`.

**Fix.** Such a model is evaluated on a second instance with a copy of the weights
(`models/evaluation/evaluation_mode.py`).

**Test.** `test_correction_for_inference_applies_to_metrics_and_scores` in
`tests/models/test_evaluation_mode.py`.

**Notes.** Calling `eval()` on the trained instance would change digests if `train()` does not undo it, and
could write to the shared dense table. The checks still use `train(False)`, so stored fingerprints and probes
stay valid.

**Cost.** For such a model, one more module, and a copy of the dense table in each worker.

<a id="eval-override-ignored-after-upgrade"></a>

## A loaded model lost the effect of its `eval` method

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** An export of 0.4.0 had a log loss of 0.7212 instead of 0.3122. No release had this bug.

**Cause.** `train()` and `train(False)` ran before each micro-batch, and undid `eval()`.

**Fix.** A loaded model that overrides `eval` gets one call of it, and no other change of mode.

**Test.** `test_correction_for_inference_applies_to_metrics_and_scores` in
`tests/models/test_evaluation_mode.py`.

<a id="evaluation-cache-keeps-probe-weights"></a>

## A loaded model scored with the weights of the load check

**Found by** an independent model-run test of the models.

**Symptom.** `predict` had an AUC of 0.746 where training reported 0.797.

**Cause.** The module that served had first run on the probe's weights, and cached a function of them.

**Fix.** The checks run on a module of their own, so earlier exports score rightly. A cluster has the
same fault if a worker gets no micro-batch between two evaluations, so training refuses such a cache,
unless the module's `train` method clears it. That method now runs before each prediction.

**Test.** `test_earlier_export_with_a_cache_scores_with_its_trained_weights` and
`test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.

**Cost.** A load calls the factory twice.

<a id="folded-batch-norm-refused"></a>

## A folded batch normalization was refused

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model whose `train(False)` folds the running statistics into a layer was refused for hidden state, also
on a resume. Release 0.4.0 trained it.

**Cause.** The model check compared two predictions. Before one of them, `train` saw the statistics of a training
micro-batch, and before the other the initial ones.

**Fix.** The check also accepts the prediction after a reset of the buffers. Evaluation and scoring already reset them first.

**Test.** `test_normalization_that_the_train_method_folds_scores_like_the_layer` in `tests/models/test_model_state.py`.

**Rejected.** Resetting them before each call of `train`. That would change the fingerprints in existing commits.

**Regression.** The next test found that this accepted a `train` method whose result also affects training, so that digests
varied. The check now trains once more after that method has seen changed buffers.

<a id="frozen-matrix-slows-training"></a>

## A large frozen parameter slows training

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** Training was reported to be 7 times slower than with 0.4.0.

**Cause.** `detect_parameter_writes` hashes all parameters twice per micro-batch.

**Fix.** Partial. A traced model is not hashed in a full micro-batch. Otherwise a frozen parameter's first hash is kept until the next
`bind_values`, which halves the cost. The hash after each micro-batch stays: sampling would miss conditional writes, a read-only mapping needs a
signal handler, and PyTorch's copy-on-write storage does not apply to memory that it has not allocated.

**Test.** Two tests in `tests/export/test_caller_modules.py` count the hashed bytes.

**Notes.** Version counters miss writes through `.data` and NumPy, so a fix needs a hash before each commit and export.

**Reverted attempt.** Hashing only before commits and evaluations took a step with 26 MB of frozen weights from 3.9 to 1.2
times the time of 0.4.0 (single runs, on a busy machine). It missed a write through NumPy that the model undoes before the
next check, and it had to override `nn.Parameter.data`. The cost stays, since a wrong result is worse.

<a id="lazy-random-constant-differs-from-reference"></a>

## A constant that the first call drew differed between commands

**Found by** an independent model-run test of training and the planner.

**Symptom.** `reference` and `train` had different digests, and the reference's export had an AUC of
0.35 instead of 0.997.

**Cause.** The check allowed the first round to fill caches, and never compared two modules with
different first calls.

**Fix.** A second module first runs on other weights, inputs and seeds, and must then give the same
results. For a cache that all modules share, the first call must leave the generator as a later one
does.

**Test.** `test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.

<a id="length-of-pretrained-matrix-refused"></a>

## The length of a pretrained matrix counted as a read

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model with `len(MATRIX)` beside `from_pretrained(MATRIX, freeze=False)` was refused. No release
had this bug.

**Cause.** Only operations that return a shape, a type or a device were exempt.

**Fix.** `select_read_arguments` omits the arguments of which a function reads only metadata. Indexing that
returns a view is no read: an operation on the view is.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

<a id="module-level-layer-refused"></a>

## A layer built at module level was refused

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The model check reported a write to a parameter.

**Cause.** The check's second instance bound the shared parameter to its own dense table.

**Fix.** Each instance restores its own tensors, mode and attributes of a shared layer before it uses the
module, and the factory sees such layers in their initial state. Rebinding only the parameters was not enough:
a factory that initialized the layer overwrote the weights of another instance, and the `eval` method of a
serving copy changed the layer for training. A deep copy would not reach a forward pass that names the variable.

**Test.** `tests/models/test_shared_layers.py`, and `test_module_level_layer_*` in `tests/export/test_caller_modules.py`.

**Cost.** One more call of the factory if instances share a layer. Each instance keeps a copy of its initial
buffers, and shallow copies of its layers' containers.

**Notes.** Other objects that a shared layer holds, such as NumPy arrays, stay shared like any module variable. If
`eval` changes one, the model's `train` method must undo that.

<a id="overlapping-buffers-untied"></a>

## Overlapping buffers were untied

**Found by** an independent model-run test of the clients and connectors, as a lead.

**Symptom.** A buffer that was a view of another did not follow its updates, and the job exited with 0.

**Cause.** Each buffer has its own rows of the dense table. Only trained tensors were checked for shared memory.

**Fix.** A training pass that writes to such a buffer in place is refused. Constants and buffers that are replaced
behave as in PyTorch, and still train.

**Test.** `test_overlapping_buffers_are_refused_only_if_one_is_written_in_place` in
`tests/models/test_object_inspection.py`.

<a id="parameter-data-assignment-unnoticed"></a>

## An assignment to `weight.data` detached a parameter from training

**Found by** an independent model-run test of the models.

**Symptom.** Training reported a log loss of 0.55, and the export scored 2.05.

**Cause.** The assignment replaced the view of the dense table, and changed neither the version counter
nor the table.

**Fix.** Each training pass compares the address, version and owner of every parameter, frozen ones too.
The model check also watches the tensors that `.data` returns, because `weight.data.clamp_(-5, 5)`
changes no initial value. The first version called `get` on the parameter dictionary, which scripted
layers lack; a comparison of digests with 0.4.0 found that.

**Test.** `test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.

**Notes.** The comparison of owners also refused `self.second.weight = self.first.weight` in the forward pass, which
0.4.0 trained rightly. A tie of existing parameters is now adopted in a module's first pass, which always has fixed
samples, and the check verifies that a prediction alone makes it too. Undoing the tie after each pass would break a
model that ties once. See `test_tie_in_the_forward_pass_equals_a_tie_in_the_constructor`.

<a id="parameter-outside-state-dict-not-trained"></a>

## A parameter outside `state_dict` was not trained

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A position bias that the module's `state_dict` omits kept its initial values, with status 0.

**Cause.** The dense table is built from `state_dict`.

**Fix.** The check refuses such a parameter if it gets a gradient.

**Test.** `test_parameter_that_the_state_dict_omits_is_refused` in `tests/models/test_object_inspection.py`.

**Notes.** Adding it to the dense table would change the layout, so that earlier exports of the model could
not be loaded.

<a id="parameter-view-stays-at-initial-values"></a>

## A view that the constructor kept never saw an update

**Found by** an independent model-run test of the models.

**Symptom.** The AUC was 0.673 instead of 0.797, and the scores were not those of the exported weights.

**Cause.** Parameters move to the dense table after construction. Only entries of the `state_dict` were
checked for shared memory.

**Fix.** The model check refuses an operation that reads the initial memory of a parameter or of a
changing buffer, and names the attributes on it. Searching the attributes alone would miss closures, and
would refuse `spectral_norm`, which replaces its view before each use.

**Test.** `test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.

<a id="serving-buffers-drift"></a>

## A server's scores drifted with its traffic

**Found by** an independent model-run test of models and scoring.

**Symptom.** A model counted its calls in a buffer, in evaluation mode too. Each request changed the
served model.

**Cause.** The traced program kept the mutation, while `predict` resets the buffers for each
micro-batch.

**Fix.** One call before the tracing finds the buffers that change. The program works on copies of
those, so it has no state, also among threads.

**Test.** `test_buffer_that_changes_in_evaluation_is_reset_for_each_request` in
`tests/export/test_serving_purity.py`.

**Notes.** Copying all buffers would be simpler, but would copy a large constant one for each request.
Only the update in place had drifted; the test also pins an assignment.

<a id="serving-loses-lazily-filled-buffer"></a>

## A serving export lost a buffer that the first call fills

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The server had an AUC of 0.500, and `predict` 0.823. Release 0.4.0 served this model rightly.

**Cause.** The search for changing buffers called the module on copies of them. The filled copy was discarded, but the
attribute that recorded the call stayed. The trace and the check both used that module, so they agreed.

**Fix.** The search uses its own instance of the model.

**Test.** `test_buffer_that_the_first_call_fills_is_served` in `tests/export/test_serving_purity.py`.

**Rejected.** An ordinary call before the search. A cache that grows with the sequence would then be traced at one length.

**Regression.** The next independent model-run test found that the two instances share a layer built at module level.
The traced one now restores its own state first: `test_buffer_that_a_module_level_layer_fills_is_served`.

<a id="serving-refuses-data-parallel"></a>

## `export-serving` refused `nn.DataParallel`

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Status 2 for a model that 0.4.0 exported.

**Cause.** `functional_call`, which resets changing buffers, refuses that wrapper.

**Fix.** The wrapped module is traced. The program is still compared with the whole model.

**Test.** `test_data_parallel_wrapper_is_served` in `tests/export/test_serving_purity.py`.

<a id="shared-constant-is-copied"></a>

## Each instance copies a module-level constant

**Found by** an independent model-run test of [shared layers](#module-level-layer-refused). Release 0.4.0 makes no copies.

**Symptom.** A process with a non-persistent buffer of 512 MiB peaked at 2,166 MiB instead of 629 MiB.

**Cause.** Each call of the factory gets a clone of every shared tensor.

**Reverted attempt.** Cloning only the tensors of the `state_dict` restored 631 MiB. The next test found that a factory which
fills such a buffer then changed the scores of a model that was already loaded.

**Fix.** A tensor of 4 MiB or more is written once to a file in memory, and each instance maps that copy-on-write. A process then has
the original and one copy, for any number of instances. `torch._lazy_clone` was not used: `numpy()` and `data_ptr()`, which the
model check calls, count as writes.

**Tests.** `test_instances_share_the_unwritten_pages_of_a_large_module_level_tensor` and
`test_factory_that_fills_a_shared_buffer_changes_no_other_instance`, in `tests/models/test_shared_layers.py`.

<a id="torchscript-model-refused"></a>

## A TorchScript model is refused as not deterministic (open)

**Found by** an independent model-run test of the fixes for 0.4.1. 0.4.0 has the bug too.

**Symptom.** A stateless model with a `torch.jit.script` activation exits with 2, and the message blames random numbers or state.

**Cause.** TorchScript optimizes a graph after its first calls, which changes the bits of the gradient. A result would therefore
depend on a worker's earlier calls. The job trains with `PYTORCH_JIT=0`.

**Not fixed.** With `torch._C._set_graph_executor_optimize(False)` in the model's module, the job trains on one worker.
The switch is private, and was not adopted: it was not checked for every thread that runs a model, nor against the digests
and exports of scripted models that 0.4.0 accepted.

**Test.** `test_scripted_activation_is_accepted` in `tests/models/test_torchscript.py`, which is expected to fail.
