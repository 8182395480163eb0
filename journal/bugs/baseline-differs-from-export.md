# The gate's baseline was not the published model

**Common cause.** The evaluation of step 0 stood for the export, although a setting, a constant or the input format had
changed its scores. A mistake of the new job therefore lowered its baseline too.

**Current rule.** Step 0 counts only if all changed settings are listed as unable to change scores. Otherwise the export
itself is scored, or the run says why it was not. See [quality-gate.md](../design/quality-gate.md#the-baseline).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="deadline-publishes-other-warm-start"></a>

## A hardly trained model replaced one that it did not begin as

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.04% of the steps from an untrained base were published.

**Cause.** Only settings and code were compared, never the weights. With evaluation data, the gate compared
the job with that base.

**Fix.** Both exemptions require that the first ancestor is the published model.

**Test.** `test_short_job_replaces_only_the_model_that_it_began_as` in `tests/export/test_model_order.py`.

<a id="gate-baseline-ignores-changed-constants"></a>

## Changed constants made step 0 a worse baseline

**Found by** an independent model-run test of models and scoring.

**Symptom.** A statistics file that the factory reads changed, and a log loss of 0.631 replaced one
of 0.553.

**Cause.** Step 0 stood for the export if the sources were equal.

**Fix.** The recorded constants must have the same paths and, within rounding, the same values.
Otherwise the export is scored, with its stored constants.

**Test.** `test_baseline_has_the_constants_of_the_export` and
`test_unchanged_night_needs_no_scoring_process` in `tests/export/test_gate_comparability.py`.

**Notes.** The model identity shares its list of settings with the gate, but its hash is too strict
here: a new learning rate, seed or CPU would cause scoring, which a large export on S3 does not
allow. An export of an earlier release records fewer constants, so the first night after an upgrade
may score it.

<a id="gate-baseline-ignores-list-separator"></a>

## A lost `list_separator` lowered the baseline too

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The baseline had a log loss of 0.5247 instead of 0.4788, and a model with 0.5243 was published.

**Cause.** The separator counted as part of the file format, although it decides which rows a value selects.

**Fix.** If it differs, the export is scored with both separators. The result with fewer invalid rows, and
then with the lower loss, counts.

**Test.** The three tests of separators in `tests/export/test_gate_inputs.py`.

**Notes.** The export's separator alone would withhold the night on which the data changes its separator too.
Such a night now costs a scoring process with two passes, and the reply of a host has one more field.

<a id="gate-baseline-ignores-quoting"></a>

## A wrong `quoting` lowered the baseline too

**Found by** an independent model-run review of the quality gate and the publication.

**Symptom.** With `quoting = false` on quoted IDs, the baseline had a log loss of 0.5277 instead of 0.4777, and a model with
0.5272 was published. `backslash_escapes` and reordered `column_names` did the same.

**Cause.** The fix for [`list_separator`](#gate-baseline-ignores-list-separator) left all other format settings exempt.

**Fix.** Only `format`, `delimiter`, `header` and `check_quotes` are exempt. For the others, `list_input_formats` gives each
combination of the old and new values, and the export's best result counts.

**Test.** `test_wrong_text_format_does_not_lower_the_baseline` and the two tests after it in `tests/export/test_gate_inputs.py`.

**Notes.** The first attempt crashed the scoring process if the old quoting gave fewer rows than the listing. The reader now
reports that as invalid input, so that combination is left out. Old `column_names` that move a label are left out too: a loss
on another column can be lower by chance.

**Cost.** Such a night needs a scoring process with one pass per combination: 2 for one changed setting, and 16 at most.

<a id="gate-baseline-prefers-wrong-format"></a>

## One invalid row selected the format of the gate's baseline

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** After swapped `column_names`, a model whose log loss rose from 0.546 to 0.627 was published. When the columns had
really moved, the baseline was 4.08 instead of 0.495, and a good model was withheld for corrupt input.

**Cause.** `merge_shares` ranked formats by their valid rows before their loss, and one row above `data.max_invalid_rows`
excluded a format.

**Fix.** Every format omits the rows that the job skips, and two formats are compared by their loss on their common rows.
A format may exceed the limit by 1% of the rows. The limit applies to all hosts together; it applied to each.

**Test.** `test_one_invalid_row_does_not_select_the_wrong_format` and the five tests after it in
`tests/export/test_gate_inputs.py`, and `test_hosts_compare_text_formats_on_their_common_rows`.

**Notes.** A tolerance alone would move the bug to 2% of invalid rows, and let a format win by omitting the rows with the
highest loss. Scoring invalid rows as null was rejected: one such row can dominate a squared error. If the job's format is wrong,
the baseline lacks the rows that only that format accepts, and the model's evaluation has them.

**Cost.** With `data.max_invalid_rows`, the scoring process decodes its rows once more. Two formats with different invalid rows
need one more pass each.

<a id="gate-baseline-with-grown-table"></a>

## A grown table made step 0 a worse baseline

**Found by** an independent model-run test of models and scoring.

**Symptom.** With N(0, 1) initialization, a log loss of 0.553 replaced one of 0.530. The baseline
had 0.572.

**Cause.** The gate assumed that new rows are small. The export reads their IDs as null.

**Fix.** The evaluation of step 0 decodes IDs with the export's row counts, so it computes the
export's scores.

**Test.** `test_new_rows_of_a_grown_table_are_null_in_the_baseline` in
`tests/export/test_gate_comparability.py`, and `tests/cluster/test_gate_baseline.py`.

**Notes.** Scoring the export instead would cost a process on most nights, and is impossible for a
large export on S3. A first version gave the whole loader the smaller tables. It passed with
`reference` and never left step 0 on a cluster, because the width of an ID in a message depends on
the row count. The `Evaluate` command has a new field.

<a id="gate-compares-other-negative-counts"></a>

## In-batch losses with different numbers of negatives were compared

**Found by** an independent model-run test of models and scoring.

**Symptom.** Raising `micro_batch_size` from 64 to 256 withheld an equal model. Lowering it to 16
published a recall of 0.406 over 0.716.

**Cause.** The export was scored in its own micro-batches.

**Fix.** With `model.loss`, it is scored in the job's batches and micro-batches. A constant label is
not judged beside that objective.

**Test.** `test_in_batch_losses_have_the_same_number_of_negatives` in
`tests/export/test_gate_comparability.py`.

**Notes.** An export whose outputs depend on the other samples is then measured at the job's size
too, not at the one with which it serves.

<a id="gate-ignores-removed-partition-column"></a>

## The gate could not read a partition column that the job had removed

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The baseline was step 0, and a model 8% worse than the export was published.

**Cause.** The scoring process reuses the job's listing, which has the partition values of the job's columns
only.

**Fix.** The reader takes each column that the listing lacks from the file's path, as it did for kept columns.

**Test.** `test_export_reads_a_partition_column_that_the_job_has_removed` in
`tests/export/test_gate_inputs.py`.

<a id="gate-silent-about-unscored-export"></a>

## The gate did not say that it had not scored the export

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A model that passed the weaker comparison was published without a message.

**Cause.** The reason was printed only in a refusal.

**Fix.** The run's last message has it too.

**Test.** `test_run_says_that_the_export_was_not_scored` in `tests/export/test_gate_inputs.py`.

**Notes.** The documented comparison with step 0 and the stored metrics is unchanged. Withholding instead
would block every night that follows the removal of a column from the data.
