# User code shared the global state of a process

**Common cause.** Each load imported and ran the user's code in the caller's process. `sys.modules`, the random
generator and PyTorch's settings are global, so the model and its caller changed each other's results.

**Current rule.** A load replays the stored graph and imports no user code. Eager models and loads with `code_directory`
still do, and restore that state around each call. See [model-identity.md](../design/model-identity.md#other-choices).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="caller-import-refuses-loaded-model"></a>

## Loaded models failed in a program that had imported their module

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** "has the name of the imported module; rename it", for an export with a second version of the code, and in
`predict` after a deployment had moved a symbolic link.

**Cause.** [Restoring the caller's modules](#load-model-breaks-pickling-of-caller) discarded the fact that they are model
code, so each call resolved their paths again.

**Fix.** `caller_sources` records that fact for later loads. A loaded model replaces the caller's modules without a check.

**Test.** `test_two_code_versions_load_beside_the_callers_import` and `test_loaded_model_predicts_after_its_code_link_moves`
in `tests/export/test_caller_modules.py`.

<a id="concurrent-serving-updates-fail"></a>

## Two serving models could not be updated at the same time

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With a thread for each of two models, 18 of 40 valid updates raised an `AssertionError` of
PyTorch.

**Cause.** `torch.export.load` uses a global variable, and the lock of an update was per model.

**Fix.** One lock per process guards that call.

**Test.** `test_two_models_are_not_deserialized_at_the_same_time` in
`tests/export/test_serving_purity.py`.

<a id="dense-module-cannot-be-pickled"></a>

## `torch.save(model.dense_module)` raised `PicklingError`

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** "not the same object", if the program had imported the model's module, or had loaded the export again.

**Cause.** Each load has its own import, and `sys.modules` holds only one.

**Fix.** `dense_module` registers `copyreg` reducers for the module's classes. They pickle an instance with the class in
`sys.modules`, if that has the same code. Sharing one import, as 0.4.0 did, was rejected: it shares module variables,
which gave wrong scores.

**Test.** `test_dense_module_of_each_load_can_be_pickled` in `tests/export/test_caller_modules.py`.

**Open.** `copyreg` has no reducers for functions and class objects. They are resolved only as direct attributes, so a hook still
fails, as does a class that the caller imported between two loads. Nested classes are not covered, and another thread still
sees the model's modules during `predict`. The next four tests of that file are expected to fail.

<a id="imported-old-code-scores-export"></a>

## A loaded model ran a module that the caller had imported before an edit

**Found by** an independent model-run test of the clients.

**Symptom.** Half of the scores differed from those of the command.

**Cause.** The file was verified, but any module with its path was accepted.

**Fix.** A module of the job's directory is imported again. An installed one is if its file changed
after the process started, since a second import can fail on registered names.

**Test.** `test_module_that_the_caller_imported_before_an_edit_is_not_used` in
`tests/export/test_model_code.py`.

**Cost.** `dense_module` is no instance of a class that the caller imported first.

<a id="load-model-breaks-pickling-of-caller"></a>

## A load replaced the caller's modules

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** `pickle` failed with "not the same object".

**Cause.** The second import stayed in `sys.modules`.

**Fix.** The caller's modules are restored after each call of a loaded model.

**Test.** `test_callers_class_can_be_pickled_after_each_load` in `tests/export/test_caller_modules.py`.

**Notes.** Another thread still sees the model's modules during a call. Building a job's model in the caller's process still replaces them.

<a id="predict-reseeds-other-threads"></a>

## `predict` reseeded the generator under the caller's other threads

**Found by** an independent model-run test of the clients.

**Symptom.** Another thread got 277 distinct values in 1,000 draws.

**Cause.** Each micro-batch seeded the global generator, and each call rewound it.

**Fix.** After the first call, only a model that [draws random numbers](#random-imputation-scores-vary) does so. The load still
seeds it.

**Test.** `tests/export/test_random_state.py`.

<a id="predict-under-autocast-refused"></a>

## A first `predict` under `torch.autocast` was refused

**Found by** an independent model-run test of the clients.

**Symptom.** A custom model was reported as changed. Built-in models and serving exports were affected
too.

**Cause.** The model, and the fixed samples that a load compares, ran in the caller's bfloat16 context.

**Fix.** `isolate_torch_state` and `run_program` disable autocast. A model's own autocast block still
applies.

**Test.** `tests/export/test_autocast.py`.

<a id="random-imputation-scores-vary"></a>

## A model that imputes with noise gave one request several scores

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** Four calls returned 0.694, 0.661, 0.567 and 0.666. No release had this bug.

**Cause.** A loaded model was seeded only if its outputs varied on fixed samples, which did not reach the
imputation.

**Fix.** Each unseeded call of the user's code compares the generator's state before and after. If it has
changed, the call is repeated under a dispatch mode, which sees only this thread's operators. If one of
them is random, the state is restored, and this call and all later ones are seeded.

**Test.** `test_draws_for_inputs_outside_the_fixed_samples_are_repeatable` in
`tests/export/test_random_state.py`.

**Cost.** A call during which another thread draws runs twice.

<a id="random-loss-baseline-unseeded"></a>

## The gate scored an export by a random loss without the seed

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** With sampled negatives, the baseline's loss was 0.654 instead of 0.610, and a worse model
was published. No release had this bug.

**Cause.** The fix of [the reseeded generator](#predict-reseeds-other-threads) stopped seeding
after the first call unless the outputs were random. It never ran the loss.

**Fix.** A call that includes the loss is always seeded.

**Test.** `test_random_loss_is_seeded_in_every_call` in `tests/export/test_random_state.py`.

<a id="reimport-repeats-registration"></a>

## A second import repeated the registration of an operator

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** `load_model` failed if the caller had imported the model's module. No release had this bug.

**Cause.** A local module was always imported again.

**Fix.** If the second import fails, the first is reused, provided that its functions are those of the
verified source.

**Test.** `test_module_that_cannot_be_imported_again_is_reused_while_it_is_current` in
`tests/models/test_object_inspection.py`.

**Notes.** The file's time cannot decide this: it may have been written after the process started, and before
the import.

<a id="reload-empties-plugin-registry"></a>

## A second import emptied a registry

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** The factory raised `KeyError`.

**Cause.** The caller had filled the registry of the first import.

**Fix.** If the factory raises, it runs again with the earlier modules, provided that their code is current. They are checked like other reused modules.

**Test.** `test_factory_reads_registry_that_the_caller_filled` in `tests/export/test_caller_modules.py`.

**Notes.** A registry that only the forward pass reads, or that has a default entry, is not covered.

<a id="reload-keeps-old-module-constants"></a>

## A second load kept the variables of the first

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A long-running process scored 0.87 instead of 0.13, with the previous night's threshold.

**Cause.** A module whose source was unchanged was reused, although its import reads a file.

**Fix.** Each load imports the local modules again. If a module must be reused, its single numbers are
compared with those of a new process.

**Test.** `test_each_load_reads_the_current_files_of_the_import` in `tests/models/test_object_inspection.py`.

**Cost.** One import per load. A reused module with number variables costs a process of about 2 s, and its
strings are not compared.

<a id="saved-dense-module-fails-weights-only-load"></a>

## `torch.load(weights_only=True)` refuses a saved `dense_module` (open)

**Found by** an independent model-run test of the models. 0.4.0 does not have this bug.

**Symptom.** If the program imported the model's module before the load, `torch.load` raises `UnpicklingError` although the model's
classes are in `safe_globals`. `torch.save` raises `PicklingError` for a function of that module in a list or a `functools.partial`.

**Cause.** The [reducers](#dense-module-cannot-be-pickled) store each constructor as a `functools.partial`, and resolve
functions only as direct attributes.

**Fix.** None was attempted. Saving `state_dict()` works.

**Test.** `test_saved_dense_module_loads_with_its_classes_in_safe_globals` and
`test_dense_module_with_a_wrapped_function_can_be_pickled` in `tests/export/test_caller_modules.py` are expected to fail.

<a id="second-model-replaces-lazy-import"></a>

## Loading a second export changed the scores of the first

**Found by** an independent model-run test of the models.

**Symptom.** With an import statement in `forward`, scores changed by 0.51.

**Cause.** The second load replaced the module in `sys.modules`.

**Fix.** Each loaded model restores its own modules for a call.

**Test.** `test_loaded_models_keep_the_modules_that_their_forward_passes_import` in
`tests/export/test_model_code.py`.

**Cost.** Models with the user's code run one at a time in a process. A direct call of `dense_module` is
not covered.

<a id="set-num-threads-deadlocks-workers"></a>

## `torch.set_num_threads(4)` in the model's code deadlocked every worker

**Found by** an independent model-run test of training and the planner.

**Symptom.** Step 0 never finished.

**Cause.** The template then started an OpenMP pool, for whose threads the forked workers waited.

**Fix.** The call does nothing while the user's code runs. Resetting the count after the factory would
miss a call in `forward`, or in a module that it imports.

**Test.** `test_thread_count_of_the_model_code_is_ignored` in `tests/models/test_model_state.py`.
