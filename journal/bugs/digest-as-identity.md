# A result was identified by its digest

**Common cause.** Rollbacks and retention recognized a model by its weights. Those differ between two attempts under a
deadline, and are equal after a correction of the scoring code. Five kinds of marker compensated for that.

**Current rule.** A rollback withdraws a run key, which is known before training: settings, code, file contents and an
optional name. See [publication.md](../design/publication.md#recognizing-a-retry) and
[publication.md](../design/publication.md#identity).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="corrected-code-counts-as-withdrawn"></a>

## After a rollback, the night with corrected code counted as withdrawn

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An offset that applied only in evaluation mode had the wrong sign. The night was rolled back, corrected and
run again. It exited with 0 and "it was rolled back". 0.4.0 did so too.

**Cause.** A rollback also marks the digest alone, since the hash of a definition differs between releases and CPU
types. Only another `model.raw_outputs` was exempt from that marker.

**Attempt, reverted.** ef3092a also exempted a model whose recorded outputs on fixed weights and samples differed from
those of each withdrawn export with its digest. It published the correction, but also
[undid rollbacks](#probe-difference-undoes-rollback) in three ways, which is worse. Comparing the hashes of the code
would undo a rollback after any edit.

**Open.** `shardembed export` publishes the correction.

**Test.** The expected failures in `tests/export/test_corrected_code.py`.

<a id="corrected-deadline-job-refused-as-withdrawn"></a>

## With `stop_at_deadline`, a rollback also withdrew the corrected job

**Found by** an independent model-run review of the quality gate and the publication. No release had this.

**Symptom.** After a night with a mistaken `dense_tensors = "initialize"`, or a wrong file of initial weights, the corrected job
exited with 0 and "it was rolled back".

**Cause.** The [retry key](#retry-republishes-withdrawn-deadline-night) did not cover the state at step 0, and it applied
even if no deadline had ended either run.

**Fix.** The key covers `dense_tensors = "initialize"`, the initial values that no warm start replaces, and the values of the
loss. It applies only if the deadline has ended one of the two runs: otherwise their digests decide, as without a deadline.

**Test.** `tests/export/test_deadline_retries.py`.

**Notes.** The digest of step 0 would be simpler, but the provenance is part of that commit. Like a digest, the key can differ
between CPU types without `training.portable_arithmetic`.

**Cost.** One optional field in the provenance, `initial_values_hash`.

<a id="corrected-raw-outputs-count-as-withdrawn"></a>

## A corrected `model.raw_outputs` counted as withdrawn

**Found by** an independent model-run review of the publication fixes, as a lead that a test then reproduced.

**Symptom.** After the rollback of a model with a wrong sigmoid, the corrected rerun exited with 0 and published nothing.

**Cause.** A rollback also marks the digest alone, because the hash of a definition can differ between CPU types.

**Fix.** The record of each stored export has its `raw_labels`. If the output has the job's weights only in withdrawn
exports with other labels and [another setting](#retry-after-upgrade-republishes-withdrawn-weights), the job is a new
model. The withdrawn one keeps the marker of its definition.

**Test.** `test_corrected_raw_outputs_are_published_after_a_rollback` in `tests/export/test_model_order.py`, and one with
`train` in `tests/cluster/test_rerun_publication.py`.

<a id="deadline-failover-evicts-previous-export"></a>

## A failover after the publication at a deadline evicted the previous export

**Found by** an independent model-run test of the core.

**Symptom.** The next coordinator trained one more step and published again. With `keep_count = 2`, the export
of the night before was deleted.

**Cause.** The second export had another digest, so it counted as another model.

**Fix.** The results of one job under one deadline replace each other, and a rollback withdraws them together.
Reading the output at each recovery, to train nothing more, was rejected: its outage would stop the training.

**Test.** `test_second_result_under_one_deadline_replaces_the_first` in `tests/export/test_model_order.py`.

<a id="deadline-rerun-republishes-withdrawn-model"></a>

## A rerun after the deadline undid a rollback

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The rerun trained one more step, and published the withdrawn model under a new digest.

**Cause.** Only the final digest identified the result.

**Fix.** The output records a key for each job's result, which further steps under the same deadline do not
change. After the deadline such a job trains nothing.

**Test.** `test_rerun_after_the_deadline_does_not_undo_a_rollback` in
`tests/cluster/test_rerun_publication.py`, and
`test_further_steps_before_the_same_deadline_do_not_publish_again` in `tests/export/test_model_order.py`.

<a id="deadline-retry-undoes-rollback-of-export"></a>

## A retry undid the rollback of a stopped night that `export` had published

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The deadline stopped a night, `shardembed export` published it, and `rollback` withdrew it. Its retry in a new state
directory ended at another step, and was published with status 0. 0.4.0 did so too.

**Cause.** `describe_result` stored no `retry_key` for an exported commit, since no commit showed whether it was the job's result.

**Fix.** The commit of the last step, or one after the deadline has stopped training, records `Provenance.end_reason`. Its export
gets the key that the job's own publication would have. A key for every exported commit was rejected: the rollback of an
intermediate commit would then withhold the job's final model.

**What remains.** A commit of 0.4.0 has no such record. Its time does not replace one, because training stops before the deadline
by a measured reserve that no commit stores. The README lists this.

**Test.** `tests/cluster/test_exported_deadline_result.py`, with an expected failure for a commit without the record.

<a id="descendant-of-withdrawn-code-published"></a>

## The descendant of a withdrawn code change was published

**Found by** an independent model-run test of the exports.

**Symptom.** The job exited with 0 instead of 3.

**Cause.** Ancestors had only a digest, which the restored model shared.

**Fix.** Ancestors have the whole [identity](../design/publication.md#identity). Those that 0.4.0 recorded are still
compared by digest.

**Test.** `test_descendant_of_a_withdrawn_change_of_settings_is_withheld` in
`tests/export/test_model_order.py`.

<a id="probe-difference-undoes-rollback"></a>

## A difference on the fixed samples undid a rollback

**Found by** an independent model-run test of the fixes.

**Symptom.** A withdrawn model was published again with status 0 in three cases. No release has this bug.

- The code gained a clamp that changed no real score.
- A correction was published, and then the wrong code ran again on another release or with an unrelated edit.
- A bfloat16 model ran again with `training.portable_arithmetic`.

**Cause.** [An attempted fix](#corrected-code-counts-as-withdrawn) took any difference of the probe logits for a
correction. The probes include extreme inputs and depend on rounding. The correction's export also revoked the marker of
the digest, which the wrong code shares.

**Fix.** ef3092a is reverted.

**Test.** `test_edit_that_changes_no_real_score_stays_withdrawn` and
`test_wrong_code_stays_withdrawn_after_a_job_with_corrected_code` in `tests/export/test_corrected_code.py`.

<a id="retry-after-upgrade-republishes-deadline-night"></a>

## After the upgrade, a retry undid the rollback of a night that its deadline had ended

**Found by** an independent model-run review of the quality gate and the publication.

**Symptom.** 0.4.0 had published and withdrawn a `model.factory` night. Its retry in a new state directory was published.

**Cause.** The [retry key](#retry-republishes-withdrawn-deadline-night) covered the hash of the model's constants, of which
0.4.0 recorded fewer.

**Fix.** A job that began before 0.4.1 stores a key without the constants, and a retry looks for both of its keys.

**Test.** `test_only_two_complete_runs_differ_by_their_digests` in `tests/export/test_deadline_retries.py`.

**Cost.** After a rollback of such a night, a job that corrects only a constant or an initial value counts as its retry.
Another `training.deadline` publishes it.

<a id="retry-after-upgrade-republishes-withdrawn-weights"></a>

## An unchanged retry after an upgrade undid a rollback

**Found by** an independent model-run review of recent changes. No release had this.

**Symptom.** 0.4.0 published a night on bad data with `soft_margin_loss`, and it was rolled back. After the upgrade, the same
command published the withdrawn weights again.

**Cause.** The exception for [a corrected `model.raw_outputs`](#corrected-raw-outputs-count-as-withdrawn) compared the
output types, which the releases infer differently, and not the setting.

**Fix.** The record of each stored export also has the setting, `raw_outputs`. Only a job that changes both is a correction.
`shardembed export` still publishes any other.

**Test.** `test_other_inferred_outputs_do_not_undo_a_rollback` in `tests/export/test_model_order.py`.

**Cost.** One optional field in `model.json`.

<a id="retry-republishes-withdrawn-deadline-night"></a>

## The retry of a night that its deadline had ended undid its rollback

**Found by** an independent model-run test of the operator's tools.

**Symptom.** In a new state directory, the same command trained the same files and published.

**Cause.** A retry is recognized by its digest, which depends on the step at which a deadline stops it.

**Fix.** With `training.stop_at_deadline`, each published result also has a key of its settings, files,
definition, warm start and deadline. A rollback of a result holds for all jobs with that key.

**Test.** `test_retry_that_ends_at_another_step_does_not_undo_a_rollback` in
`tests/export/test_model_order.py`.

**Notes.** To train such a night to its end on purpose, change `training.deadline`, or publish it with
`shardembed export`. Each entry of `publication.results` has one more field.

<a id="upgrade-loses-rollback-of-code-change"></a>

## The upgrade defeated the rollback of a code change without steps

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.4.0 published new model code with `training.max_steps = 0`, and `rollback` of this release withdrew it. Its retry
published it again, with status 0. A night that 0.4.0 had begun from it was resumed and published too.

**Cause.** The digest stays published, so only a marker with the definition hash recorded the rollback. The retry records more
constants than 0.4.0 and has another hash. The night's commit had no definition hash for its warm start, which thus matched
the restored model.

**Fix.** The rollback of such an export adds a marker of what both releases record alike: the training hash, `model.raw_outputs`
and the outputs on the first two fixed inputs. A corrected constant that changes these outputs is still published. One that does not
needs `shardembed export`. A resumed job reads its warm start's definition from the stored index with its `warm_start_id`.

**What remains.** For earlier ancestors, 0.4.0 recorded neither an export ID nor a definition, and a deleted index cannot be read.
The training hash is no substitute: it is equal after a change of constants, and differs between two exports of one model.
The README lists this.

**Test.** `tests/export/test_released_code_change.py`, with an expected failure for an indirect descendant.

<a id="zero-step-export-deletes-previous"></a>

## A zero-step export with another input setting deleted its predecessor

**Found by** an independent model-run test of the exports.

**Symptom.** `rollback` skipped the good export, whose files were gone.

**Cause.** The identity covered only the digest, `[model]` and the dense layout.

**Fix.** [One identity](../design/publication.md#identity) covers every setting that is not known to act only through
the weights.

**Test.** `test_same_weights_with_other_settings_are_another_model` in `tests/export/test_output_changes.py`.
