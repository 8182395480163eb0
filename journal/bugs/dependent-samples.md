# Results depended on other samples of a micro-batch

**Common cause.** The code assumed that a sample does not affect the others. Batch normalization, imputation and
unmasked pooling made results depend on padding, skipped rows and the other rows of a request.

**Current rule.** Skipped rows are removed before they can affect a model, and `export-serving` tests independence with
the trained weights. That test uses samples, and is no proof. See [sample-mixing.md](../design/sample-mixing.md) and
[invalid-rows.md](../design/invalid-rows.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="batch-norm-subclass-refused"></a>

## A subclass of batch normalization with a second argument raised TypeError

**Found by** an independent model-run test of the models.

**Symptom.** Training ended with status 2.

**Cause.** The wrapper for micro-batches of one sample took one argument.

**Fix.** It passes all arguments on.

**Test.** `test_batch_normalization_receives_all_arguments` in `tests/models/test_model_state.py`.

<a id="serving-accepts-batch-mean-imputation"></a>

## `export-serving` accepted a model that imputes from the batch

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** With `torch.where(dense == 0, dense.mean(0), dense)`, one row scored 0.002 or 0.998, depending on
the other row.

**Cause.** The check of independence had only positive dense values and non-empty bags.

**Fix.** It is repeated with a sample whose bags are empty, whose dense values are 0, and whose dense values
are -1. Scores that are not finite are not compared.

**Test.** `test_imputation_from_the_batch_is_refused` in `tests/export/test_serving_purity.py`.

**Notes.** It remains a probe: a model that mixes samples only for another marker, such as -999 exactly,
passes.

<a id="serving-accepts-sample-mixing"></a>

## `export-serving` accepted models that mix samples

**Found by** an independent model-run test of models and scoring.

**Symptom.** One row's score differed by 0.29 between requests with consecutive micro-batches, and by
0.097 with `vectors.mean(1)` of a sequence without `max_length`.

**Cause.** The command reused the check that decides whether to interleave predictions. That is off for
the consecutive order, and never varies the lengths.

**Fix.** `ProgramChecker.check_sample_independence` scores the same samples with the trained weights
beside short bags, beside long bags and alone, whatever the job says.

**Test.** The first two tests in `tests/export/test_serving_purity.py`.

**Notes.** Two models of `test_trained_function.py` took such a mean, and are now refused. They are served with
`max_length` instead, and `predict` is still compared without it.
Mixing that these synthetic samples do not reach stays undetected, as for the check of
training.

<a id="serving-accepts-unmasked-max-pooling"></a>

## `export-serving` accepted a maximum over padding

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** One history scored 0.0137 or 0.0716, depending on the length of another row's.

**Cause.** The check had only two samples that filled the padded length, and their values could all exceed the
padding.

**Fix.** It also compares sequences of one element, with mixed, only negative and only positive values.

**Test.** `test_unmasked_extremum_of_a_sequence_is_refused` in `tests/export/test_serving_purity.py`.

**Notes.** It remains a check on samples, not a proof.

<a id="skipped-rows-distort-batch-norm"></a>

## Skipped rows distorted batch normalization

**Found by** an independent model-run test of the exports.

**Symptom.** One skipped row in 128 raised a running variance from 1 to 79.

**Cause.** The model saw each placeholder as a sample of zeros.

**Fix.** A placeholder has the weight -0.0, and is removed from the micro-batch of a model that mixes
samples, and from every prediction of the user's code. Any other model first runs with it, and runs
again without it if a buffer changed or the result is not finite. Always removing it would shift the
dropout masks of jobs that were right.

**Test.** `tests/models/test_skipped_samples.py`.

**Cost.** Such a micro-batch can run twice.

<a id="skipped-rows-slow-step-counter"></a>

## A micro-batch of skipped rows slowed the buffers

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** A step counter was 75 after 100 steps. No release had this bug.

**Cause.** Since [skipped rows are removed](#skipped-rows-distort-batch-norm), such a micro-batch
changes no buffer, but the mean still divided by all micro-batches.

**Fix.** Each host counts them in its step summary, and the mean omits them. A step without any valid row
changes no buffer.

**Test.** `test_micro_batch_without_valid_rows_does_not_slow_a_step_counter` in
`tests/models/test_skipped_samples.py`.

**Cost.** The step summary has 8 more bytes.
