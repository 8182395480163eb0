# The gate used the training loss as its metric

**Common cause.** The gate compared the mean of `model.loss`, which includes penalties and changes with the model.
Probes for changed losses, penalties and offsets published worse models and withheld better ones.

**Current rule.** The gate judges only the declared `export.gate_metrics`, on the served outputs. See
[quality-gate.md](../design/quality-gate.md#what-is-compared).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="class-weight-hides-auc-decrease"></a>

## With a class weight, the gate ignored the AUC after a new feature

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A new table lowered a mean penalty. The AUC fell from 0.759 to 0.703, and the model was published.

**Cause.** `find_regression_despite_objective` skipped a label for which the export is worse than a constant.

**Fix.** If it is the only label and its AUC falls by over `MIN_AUC_SHIFT`, `find_auc_decrease` judges it.

**Test.** `test_class_weight_does_not_hide_a_lower_auc_after_a_new_table` in `tests/export/test_gate_inputs.py`.

**Notes.** The metrics do not distinguish a weighted label from a masked or untrained one, whose AUC varies in valid nights.
Smaller decreases and jobs with several labels are judged by [the loss without penalties](#lower-penalty-hides-worse-predictions).

<a id="gate-counts-removed-penalty-as-gain"></a>

## A lower penalty of the model counted as a gain

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With the coefficient in `model.kwargs` set to 0, a model with an 8% higher log loss was
published.

**Cause.** Each model computes its own penalty, so the same loss function is not the same objective.

**Fix.** If the model has additional outputs and [other code, `kwargs` or constants](#gate-withholds-better-model-with-penalty), the loss counts as changed, and
each label is judged too.

**Test.** `test_lower_penalty_of_the_model_does_not_hide_a_worse_model` in `tests/export/test_gate_inputs.py`.

**Notes.** Such a night is judged more strictly, like one with a new loss. A model without additional outputs
is not.

<a id="gate-counts-removed-table-as-gain"></a>

## A removed table's penalty counted as a gain

**Found by** an independent model-run test of the clients.

**Symptom.** A model whose log loss rose from 0.570 to 0.639 was published, because its penalty was a sum over fewer embeddings.
A new table did the same to a penalty that is a mean: 0.506 to 0.561.

**Cause.** `has_same_module` exempted every change of features, so only the mean of `model.loss` was judged.

**Fix.** A removed or changed input makes it a changed loss. A moved or renamed one does not. After any other change of the inputs,
the model is also compared with step 0, which has the new penalty, and a label fails if its loss rose and its AUC fell. The full check would
[withhold good models](#gate-withholds-better-model-with-penalty) with a masked task.

**Test.** `test_removed_table_changes_a_penalty_of_the_embeddings` and the two tests after it in `tests/export/test_gate_inputs.py`.

**Notes.** These rules missed a worse calibration after initialized dense tensors, and small decreases of the AUC with several
labels. [The loss without penalties](#lower-penalty-hides-worse-predictions) shows both.

**Cost.** A night that removes a feature from a model with additional outputs is judged like one with a new loss, and may need a
higher limit if a task is masked.

<a id="gate-ignores-changed-loss"></a>

## A new loss judged itself

**Found by** an independent model-run test of models and scoring.

**Symptom.** A night that changed only `model.loss`, to one with a wrong sign, published an AUC of
0.21 over 0.79.

**Cause.** Step 0 stood for the export, and that path never compared the losses. The new model was
better by the wrong loss.

**Fix.** The baseline records whether the loss has changed, on every path: by its name, its own
modules, and its values on fixed outputs, which each export's provenance stores for a constant that
the loss reads from a file. A changed loss is also judged by each label's log loss, or by its AUC if
the export was worse than a constant.

**Test.** `test_new_loss_does_not_judge_itself`, `test_edited_weighted_loss_is_judged_by_the_auc`
and `test_changed_constant_of_the_loss_is_a_changed_loss` in
`tests/export/test_gate_comparability.py`.

**Notes.** A new class weight raises the log loss, so that night needs a higher limit. Judging every
night by the AUC too was rejected: that of a masked task is arbitrary where it is not trained.
Exports before 0.4.1 have no values of the loss, so only their sources are compared. The baseline
has two new fields and the provenance one, all with defaults.

<a id="gate-passes-single-class-with-custom-loss"></a>

## A model that was trained on one class was published

**Found by** an independent model-run test of models and scoring.

**Symptom.** With a focal loss and a warm start without metrics, the mean probability went from
0.498 to 0.0099.

**Cause.** The rule for one class applied only to the default loss, since a log of positives is
normal for two towers.

**Fix.** The model check finds whether inverted labels change the loss. If so, constant labels are
withheld, unless the export's metrics show constant labels too. Inverted labels without recorded
metrics had the same exemption, and are withheld if all outputs are logits with an AUC below 0.4.

**Test.** `test_corrupt_labels_are_withheld_without_recorded_metrics` and
`test_loss_that_ignores_the_labels_needs_no_second_class` in
`tests/export/test_gate_comparability.py`.

**Notes.** The type of the output does not decide it: the unused output of two towers counts as a
logit.

<a id="gate-skips-export-after-model-change"></a>

## New model code with a weighted loss was never compared with the export

**Found by** an independent model-run test of models and scoring.

**Symptom.** A model that ignored its embeddings was published: the weighted loss went from 1.404 to
1.536.

**Cause.** Any changed source counted as a changed loss, so the reference was the untrained step 0.
The label was skipped, because a class weight makes its log loss worse than a constant's.

**Fix.** The scoring process applies the job's loss to the export's outputs, so the objective is the
same by construction. A label without a comparable loss is judged by its AUC, and a model is
withheld if nothing compares it with the export.

**Test.** `test_new_model_code_is_compared_with_the_export_by_the_loss` in
`tests/export/test_gate_comparability.py`.

**Notes.** Comparing only the sources of the loss would not help a model that shares a module with
it. A penalty that the model returns is part of the objective, so a much larger one can withhold a
night.

<a id="gate-withholds-better-model-with-penalty"></a>

## A new table made the loss of a model with a penalty count as changed

**Found by** an independent model-run review of the quality gate and the publication. No release had this.

**Symptom.** The objective fell from 0.698 to 0.662, but the model was withheld for the log loss of a masked task on all samples.

**Cause.** The fix for [a lowered penalty](#gate-counts-removed-penalty-as-gain) applied whenever step 0 was not the export.

**Fix.** It applies only if the factory, its `kwargs`, its code or its constants differ. If the features have changed, integers
and the probes' logits are not compared, because they follow from the width of the input.

**Test.** `test_new_table_alone_does_not_change_a_penalty` in `tests/export/test_gate_inputs.py`.

**Notes.** An integer coefficient from a file or the environment that changes in the same night as the features goes unnoticed.
A list of sizes among the attributes still counts as a change, which only makes the gate stricter.

<a id="lower-penalty-hides-worse-predictions"></a>

## A lower penalty hid a worse calibration or AUC

**Found by** independent model-run tests of the clients and of nightly sequences.

**Symptom.** A new table lowered a mean penalty. A model that had lost a third of its positives was published, and so was
one with shuffled IDs, a class weight and two labels.

**Cause.** Each model computes its own penalty, and the gate saw only the total of `model.loss`. The labels' metrics cannot
replace it, because those of a masked task vary in valid nights.

**Fix.** An evaluation also sums the loss with the penalties set to 0, which keeps
masks and class weights. The additional outputs are penalties if setting them to 0 changes the loss by the same amount on the
real labels and outputs as on fixed ones. The test needs only the micro-batch, so any cluster gets the same bits.

**Test.** `test_new_table_that_lowers_a_mean_penalty_does_not_hide_a_worse_model` and
`test_class_weight_does_not_hide_a_lower_auc_after_a_new_table` in `tests/export/test_gate_inputs.py`, and
`tests/models/test_loss_probe.py`. Of 74 good nights that added a table to a masked task with a penalty, none was withheld.

**Rejected.** Setting every additional output to 0 would also remove a position bias, a mask or a variance.

**Cost.** With additional outputs, an evaluation calls the loss four more times per micro-batch. `LossSums` has
two more fields, with defaults, and hosts exchange four more sums per partition.

**Open.** Only [the earlier rules](#gate-counts-removed-table-as-gain) apply to these losses. The first four have
expected failures.

| Loss | Why its penalty stays |
|---|---|
| An additional output is in the main term | The remainder [depends on the model](#zeroed-outputs-withhold-better-model), as with a learned task weight |
| A label weights the penalty | The term looks like the fit of an additional output to that label |
| Negative without the penalty | In `rate - label * log_rate`, the output `rate` passes the test too, and the remainder is no loss |
| It ignores the labels | An in-batch softmax of two additional outputs passes the test too |
| The penalty at 0 differs between the models | The remainders are different functions |

<a id="many-penalties-slow-evaluation"></a>

## Evaluation time was quadratic in the number of additional outputs

**Found by** an independent model-run test of the fixes for 0.4.1. No release has the bug.

**Symptom.** With one penalty for each of 200 tables, evaluating 8,192 rows took 51 s instead of 0.3 s.

**Cause.** `compute_unpenalized_losses` called the loss twice per additional output, and each call copied all outputs.

**Fix.** All additional outputs are [set to 0 together](#zeroed-outputs-withhold-better-model), in four calls per
micro-batch. That job took 13.6 s with `data.eval` and 12.2 s without it, in one run each on a busy machine.

**Test.** `test_call_count_does_not_depend_on_the_penalty_count` in `tests/models/test_loss_probe.py`.

<a id="removed-feature-withholds-better-ranker"></a>

## A better ranker was withheld after a removed feature

**Found by** an independent model-run test of nightly sequences.

**Symptom.** Status 3 for a BPR model whose AUC rose from 0.7921 to 0.7943. Release 0.4.0 published it.

**Cause.** A [removed input can lower a penalty](#gate-counts-removed-table-as-gain), so the log loss is judged too.
A pairwise loss leaves the offset of the scores arbitrary, and the initialized input layer moved it.

**Fix.** The metrics equal those of a click model that lost its calibration, so the loss is probed. If it reads a label's
output but keeps its values when 4 is added or subtracted, that label is judged by its AUC. The mean of the loss is still
judged, with and [without penalties](#lower-penalty-hides-worse-predictions).

**Test.** `test_pairwise_ranker_is_published_after_a_removed_table_shifts_its_scores` and the test after it in
`tests/export/test_gate_inputs.py`, and `test_offset_invariance_is_detected` in `tests/models/test_loss_probe.py`.

**Notes.** After a change of the loss or its module, the log loss is still judged: the export may have been calibrated.
The baseline has one more field, with a default.

<a id="session-ranker-withheld-by-global-auc"></a>

## A better per-session ranker is withheld by its global AUC (open)

**Found by** an independent model-run test of the fixes, with one of four seeds.

**Symptom.** A night removes a noise feature. The per-session AUC rises from 0.727 to 0.748, the global
AUC falls from 0.679 to 0.650, and the job exits with 3. 0.4.0 publishes this model.

**Cause.** The model returns the session ID, so `has_additional_outputs` is true, and with the changed
module the loss counts as changed. The gate then judges the global AUC, which depends on offsets per
session that the loss ignores.

**Tried.** Counting only floating-point outputs in `has_additional_outputs` makes the test pass. It was
not kept: an integer or boolean output can be a count or a mask that rescales the loss. The gate would then
compare incomparable losses, and could publish a worse model. This risk was not tested.

**Test.** `test_session_ranker_is_published_after_its_offsets_per_session_change` in
`tests/export/test_gate_inputs.py` is expected to fail.

<a id="upgrade-disables-quality-gate"></a>

## A night that 0.3.0 began had no gate after an upgrade

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With a class weight, an AUC of 0.275 replaced one of 0.726.

**Cause.** A baseline of 0.3.0 has no values of `model.loss`, and the label's log loss was not
comparable. No comparison counted as a pass.

**Fix.** Such a label is judged by its AUC, and a model is withheld if no metric compares it with
the export.

**Test.** `test_baseline_without_loss_sums_still_judges_a_weighted_loss` in
`tests/export/test_gate_comparability.py`.

**Notes.** Such a baseline also lacks the export's own metrics, so the check for corrupt input finds
only inverted or constant labels in that night, and constant ones only with the default loss.

<a id="zeroed-outputs-withhold-better-model"></a>

## The loss without penalties withheld a better model

**Found by** an independent model-run test of the fixes for 0.4.1. No release has the bug.

**Symptom.** A new table raised the AUC from 0.779 to 0.803, but the run exited with 3: the loss without penalties had risen.
The loss had the term `(norms - 1).square().sum(1)`, or was `weight * loss + log_variance`.

**Cause.** [The gate](#lower-penalty-hides-worse-predictions) assumed that setting the penalties to 0 leaves the same
function for both models. The first loss kept a constant that grows with the feature count, and the second its learned weight.

**Fix.** The gate checks that assumption. All additional outputs are set to 0 together, so none remains in the compared loss,
and both models must then have the same mean loss for fixed labels and outputs. Otherwise only the other rules apply.

**Test.** `test_model_is_published_if_zeroed_outputs_give_another_loss_function` in `tests/export/test_gate_inputs.py`.

**Rejected.** Requiring a worse metric of a label too: the metrics of a masked task vary in valid nights.

**Cost.** A penalty beside a position bias or a variance is not separated, as in 0.4.0. The README lists this.
