# Loaded tensors were matched or rounded by assumption

**Common cause.** Warm starts and imports matched tensors by name or position, and took their storage type from the new
model. A tensor with another meaning or precision was loaded, rounded or dropped without a message.

**Current rule.** A tensor is loaded exactly, reported as unused, or refused with a remedy. Ambiguous cases are declared
in `warm_start.dense_tensors` and `model.exact_buffers`. See
[serving-safety.md](../design/serving-safety.md#warm-starts) and
[model-identity.md](../design/model-identity.md#other-choices).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="import-ignores-dense-tensors"></a>

## `import-torchrec` dropped dense tensors without a report

**Found by** an independent model-run test of exports.

**Symptom.** The job's module lacked a layer of the checkpoint. The report listed every tensor as
loaded, and the scores differed by 0.25.

**Cause.** Only the model's tensors were visited.

**Fix.** The other tensors below the prefix are reported as unused, as unused tables are and as a warm
start does.

**Test.** `test_dense_tensor_that_the_model_lacks_is_reported` in `tests/export/test_torchrec.py`.

**Notes.** A refusal was rejected: leaving out an auxiliary head is a right import.

<a id="import-loads-signed-momentum"></a>

## `import-torchrec` loaded Adam's moment as Adagrad state

**Found by** an independent model-run test of exports.

**Symptom.** A warm start from the import ended with NaN, from the square root of a negative
accumulator.

**Cause.** TorchRec's fused optimizers all call their first state `momentum1`.

**Fix.** It is loaded only if there is no `momentum2` and no negative value. Otherwise the state starts
at zero, which is reported.

**Test.** `test_moments_of_other_optimizers_are_no_adagrad_state` in `tests/export/test_torchrec.py`.

**Notes.** The state is read once more for this check.

<a id="import-rounds-time-origin"></a>

## `import-torchrec` rounded a time origin

**Found by** an independent model-run review of recent changes.

**Symptom.** A float64 buffer of 1,700,000,060 beside a second dense feature was imported with status 0, and scores
changed by 5.6e-4.

**Cause.** To accept [harmless rounding](#import-rounds-wide-buffers), the import compared logits on probes. One
probe gave every dense feature the buffer's value. Its logits were so large that the relative tolerance hid the change.

**Fix.** The probes are removed: no fixed samples show that the scores of all inputs stay. A buffer that would change by
more than 1e-6 is [stored exactly](#import-rounds-wide-buffers).

**Test.** `test_time_origin_beside_another_dense_feature_is_not_rounded` in `tests/export/test_torchrec.py`.

<a id="import-rounds-wide-buffers"></a>

## `import-torchrec` rounded wide buffers

**Found by** an independent model-run test of models and scoring.

**Symptom.** The int64 multipliers of a hash were rounded to float32, so the imported model selected
other buckets.

**Cause.** The factory's values decide whether a buffer is stored as float32, and they were zeros.

**Fix.** If float32 would change an integer, or a float by more than 1e-6, the import stores the tensor as 16-bit words.
A load builds its runner with the export's words, so `predict` and serving exports are exact. An earlier fix refused these
imports, including an ordinary float64 mean of 1234.5678 that 0.4.0 accepted.

A warm start had the same mistake: it rounded an export's words if the job's factory needed none. It is now refused.

**Test.** `test_wide_buffer_is_imported_exactly_and_never_rounded` and `test_float64_statistics_keep_their_scores` in
`tests/export/test_torchrec.py`.

**Cost.** That warm start is also refused if the rounding is harmless: [the attempt to detect
this](#import-rounds-time-origin) failed. Training cannot use the export's words: hosts derive the layout of commits
from the factory, a resume does not read the warm start's layout, and words cannot accumulate a buffer's changes.
`test_float64_statistics_are_a_valid_warm_start` has the remedy and an expected failure.

No tolerance on the values can replace that refusal. Rounding moves a mean of 1,700,000,060 by 60, which changes
`(x - mean) / deviation` by 2e-6 for a deviation of 3e7, and by 0.06 for one of 1,000. The deviation may be a literal
in the code, so both exports have the same tensors. Storing the export's layout in the job's commits was not tried.

<a id="imported-counter-refuses-warm-start"></a>

## A large imported batch count refused the warm start

**Found by** an independent model-run test of nightly sequences. No release had this bug.

**Symptom.** Status 2 for a `num_batches_tracked` of 20,000,001. The message's remedy was refused too.

**Cause.** A warm start refuses to round an integer, and training cannot change a tensor that is stored exactly.

**Fix.** This counter is rounded, as in 0.4.0. It affects no score.

**Test.** `test_large_counter_of_a_batch_normalization_is_a_valid_warm_start` in `tests/export/test_torchrec.py`.

<a id="infinite-mask-breaks-warm-start"></a>

## A warm start loaded infinity into a finite buffer

**Found by** an independent model-run test of nightly sequences.

**Symptom.** After a mask changed from `-inf` to `-1e9`, `validate` passed, and step 0 failed with advice to lower the learning rates.

**Cause.** The export's value was loaded into a buffer whose changes are exchanged, and `inf - inf` is NaN.

**Fix.** The dense table cannot hold that buffer, so the warm start is refused before training, with two remedies.

**Test.** `test_warm_start_refuses_infinity_in_a_buffer_that_is_now_finite` in `tests/export/test_torchrec.py`.

<a id="inserted-table-resets-first-layer"></a>

## A warm start discarded the first layer of `deepfm`

**Found by** an independent model-run test of exports.

**Symptom.** With an inserted table and a new dense feature, the AUC at step 0 fell from 0.854 to
0.191, with status 0.

**Cause.** Features had changed their groups, so the layer had no mapping and was initialized. The
order was checked only for loaded tensors.

**Fix.** The mapping of a resized layer refuses changed groups. With `dense_tensors = "load"`, each
group keeps its weights.

**Test.** `test_inserted_table_does_not_reset_the_first_layer` in
`tests/export/test_warm_start_inputs.py`.

<a id="warm-start-drops-tied-parameter"></a>

## A warm start initialized the other names of a tied parameter

**Found by** an independent model-run test of models and scoring.

**Symptom.** After untying two layers, or defining them in the other order, one was "not in the
export".

**Cause.** Only the first name of each tensor was matched.

**Fix.** All names match on both sides, and the first takes precedence. If they have different values,
[the user must choose](#warm-start-loads-untrained-tied-parameter).

**Test.** `test_tied_parameter_is_loaded_under_each_name` in
`tests/export/test_warm_start_inputs.py`.

<a id="warm-start-loads-untrained-tied-parameter"></a>

## A warm start loaded a parameter that was never trained

**Found by** an independent model-run review of recent changes. 0.4.0 had this too.

**Symptom.** The forward pass tied `first.weight = second.weight`. The next version tied them in its constructor, and its
warm start changed scores by 0.4.

**Cause.** The layout is that of the constructed module, so the export has the replaced parameter with its initial values.
The warm start took the first of the two names.

**Fix.** The stored layout lists these ties in `late_ties`, and a warm start follows them unless its model has the same tie.
They are no part of a model's identity, so the rollbacks of 0.4.0 still hold. A new tie of tensors with different values is
refused unless `warm_start.dense_tensors` is `"load"`, because an export of 0.4.0 does not show which one was trained.

**Test.** `tests/export/test_warm_start_ties.py`.

**Notes.** Refusing ties in the forward pass again would not help: its remedy, a tie in the constructor, is this trigger.

An export of 0.4.0 has only hashes of its code, but the replaced parameter has an optimizer state of zero. A changed model
that has a gradient for such a parameter is refused, if another one of that shape was trained. Loading that other one would
be a guess: a layer that the old model never used has the same state. The gradient is required because unused layers are common,
such as the template of `nn.TransformerEncoder`. SGD has no state, and a weight decay in the gradient fills it, so the
untrained values are still loaded there, which is an expected failure. They are also loaded if a zero-initialized layer hides the gradient.

**Cost.** One optional field in commits and exports. A new tie of two trained layers now needs `"load"`, and so does the
first use of a layer that the job of an earlier release never trained. The model check runs one more pass.

<a id="warm-start-zeroes-renamed-column"></a>

## A warm start zeroed the weights of a renamed column

**Found by** an independent model-run test of the clients.

**Symptom.** A night renamed one dense feature and appended another. It was not refused, and with
`dense_tensors = "load"` the AUC at step 0 was 0.478 instead of 0.916.

**Cause.** A resized layer was mapped only by name, and escaped the order check.

**Fix.** A new column that takes the position of a removed one, among the dense features or those of
one table, is a replacement. It is refused by default, and gets the old weights with `"load"`.

**Test.** `test_renamed_dense_feature_beside_a_new_one` and
`test_renamed_sparse_feature_beside_a_new_one` in `tests/export/test_warm_start_inputs.py`.

**Notes.** A real replacement looks the same, so it is now refused too, as it always was if the
shape stayed. A column that is renamed and also moved past others still counts as removed and added.

The refusal cannot be narrowed. A renamed and a replaced column give the same job file and export, and the export has no
statistics of its inputs. The first needs the old weights and the second zeros, so either default is wrong for the other.
