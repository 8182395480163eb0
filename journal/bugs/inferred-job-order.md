# The order of jobs was inferred from times and digests

**Common cause.** Start times, commit times and repeated digests decided whether a result was newer than the published
one. Reruns, copied commits and wrong clocks broke each rule.

**Current rule.** A run records the export that it expects to replace, and no clock orders jobs. A return to earlier
settings needs a new `training.run_name`. See [publication.md](../design/publication.md#the-order-of-jobs).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="cold-retry-replaces-newer-night"></a>

## The retry of an old night without its state replaced the newer model

**Found by** an independent model-run review of the publication fixes.

**Symptom.** A job without a warm start gave a digest that the output had published and replaced, and published
it again. 0.4.0 did so too.

**Cause.** Earlier results were matched only by a key that contains the job's start time.

**Fix.** They are also matched by their digest.

**Notes.** Three jobs repeat a digest on purpose, and still publish: one without steps, one that starts from the
published model, and one on the published model's training files, which returns to earlier settings.

**Test.** `test_retry_without_state_does_not_replace_a_later_night` and
`test_job_on_the_same_files_may_return_to_earlier_settings` in `tests/export/test_night_sequences.py`.

<a id="deadline-retry-replaces-later-night"></a>

## The retry of a night that its deadline had stopped replaced the next night

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Night 1 ended at a time-of-day deadline, and night 2 was published. Night 1 ran again in a new state
directory, ended at another step, and replaced night 2 with status 0. 0.4.0 did so too.

**Cause.** `describe_outdated_result` found the first run by its retry key, but used it only to look for a rollback.
The check for a replacement had only the retry's own digest.

**Fix.** That check uses the digests of all runs with the retry key, both for the ancestors of the published model and
for the output's earlier results. The retry may still replace its own first run, or return to earlier settings on the
published model's files.

**Test.** `test_retry_of_a_stopped_job_is_ordered_like_its_first_run` in `tests/export/test_deadline_retries.py`.

<a id="earlier-export-blocks-final-model"></a>

## An export of the running job blocked its final model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The restart exited with 0, and left step 500 of 6,000 published.

**Cause.** The export's time was compared, whichever job it came from.

**Fix.** An export of the same job never blocks it.

**Test.** `test_export_of_an_early_commit_does_not_block_the_final_model` in
`tests/export/test_model_order.py`.

<a id="equal-patterns-count-as-equal-files"></a>

## The retry of an earlier night replaced a later night of 0.4.0

**Found by** an independent model-run test of the fixes.

**Symptom.** Each night's files were at one constant path, and the later night had one more feature. After the upgrade,
a retry of the earlier night replaced it with status 0. 0.4.0 did so too.

**Cause.** Without a comparable hash, `has_same_training_files` took equal `data.train` patterns for equal files, so the
retry counted as a return to earlier settings.

**Fix.** Without a comparable hash, the files count as different.

**Cost.** A real [return to earlier settings](#reverted-feature-is-not-published) is not published over such an
export. That is the safer error: the output is unchanged, and the job names the remedy.

**Test.** `test_retry_under_a_constant_pattern_does_not_replace_a_night_with_a_new_feature` in
`tests/export/test_night_sequences.py`.

<a id="longer-job-withheld-at-commit-url"></a>

## A longer job counted as started with the job whose commit it copied

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It was withheld with status 3, because another job had started between both.

**Cause.** The copy kept the order of the original job.

**Fix.** That of [the rerun](#shorter-run-replaces-its-continuation).

**Test.** `tests/cluster/test_continued_publication.py`.

<a id="older-cold-night-replaces-newer"></a>

## A slow export replaced the model of the next night

**Found by** an independent model-run review of the publication fixes.

**Symptom.** A job without a warm start had committed its last step before the next night started, and still
published over it. No release had this.

**Cause.** `finish_time` was set only by a run that began with no step left, and its absence counted as not yet
finished.

**Fix.** Every candidate has it: the time of the last commit, or in `reference` of the last step.

**Test.** `test_slow_export_does_not_replace_a_night_that_started_later` in
`tests/export/test_night_sequences.py` and `tests/cluster/test_slow_export.py`.

<a id="revert-at-commit-url-is-not-published"></a>

## With `commit.url`, a return to earlier settings publishes nothing

**Found by** an independent model-run test of the fixes.

**Symptom.** Three jobs in new state directories train on one file. The second changes a setting, and the third reverts
it. The third exits with 0, and the second stays published. 0.4.0 does so too.

**Cause.** The third job resumes the first one's commit, so `is_result_replaced` finds that its result was published.

**Open.** No fix was run. The third job has the same inputs and state as a retry of the first from another machine, which
must not replace a later model. `shardembed export` publishes it.

**Test.** `test_return_to_earlier_settings_at_one_commit_url_is_published` in
`tests/cluster/test_withheld_valid_models.py`, an expected failure.

<a id="reverted-feature-is-not-published"></a>

## A job that reverted a feature exited with 0 and published nothing

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three jobs trained on one Parquet file. The second added a feature, the third removed it, and the second
stayed published. The same happened for any reverted setting if 0.4.0 had written the published model. This was a
regression of [an earlier fix](#cold-retry-replaces-newer-night), and was never released.

**Cause.** A repeated digest counts as a retry unless the job has the published model's files. They were compared by
`file_hashes`, which depend on the selected columns, and which exports of 0.4.0 lack.

**Fix.** `has_same_training_files` compares sizes and footers if the columns differ. For an export of 0.4.0, it
recomputes that export's `training_hash` with this job's files.

**Open.** If the columns differ too, or the export is older, no comparable hash exists, and the job does not publish,
although 0.4.0 did. Comparing `data.train` there [let a retry replace a later night](#equal-patterns-count-as-equal-files),
which is worse. `shardembed export` publishes the model. The first test below has the case as an expected failure.

**Test.** `test_replaced_model_is_republished_only_on_the_published_files` and
`test_retry_on_a_restored_file_does_not_replace_a_later_night` in `tests/export/test_night_sequences.py`.

<a id="second-rerun-replaces-newer-model"></a>

## The second rerun of a finished job replaced a newer model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The first rerun declined, and the second one published.

**Cause.** The first rerun committed the last step again, and the time of that commit counted as the job's
end.

**Fix.** A result that the output has had is never published over another model. For one that it has not had,
the provenance keeps the time of the first commit.

**Test.** `test_repeated_commit_of_a_finished_job_does_not_make_it_newer` in
`tests/cluster/test_rerun_publication.py`.

<a id="shorter-copy-withholds-original-job"></a>

## A job was withheld in favor of a shorter copy of itself

**Found by** an independent model-run review of the quality gate and the publication. No release had this.

**Symptom.** A run with a small `max_steps` published a copy of an interrupted job's commit. That job then finished with status 3,
and the output kept step 79 of 2,000.

**Cause.** A copy is [ordered by its own start](#shorter-run-replaces-its-continuation), so it counted as a later job.

**Fix.** A published model with the job's `start_time` and fewer steps is a part of that job, and does not withhold it.

**Test.** `test_job_replaces_a_shorter_copy_of_itself` in `tests/export/test_model_order.py`.

<a id="shorter-run-replaces-its-continuation"></a>

## The rerun of a finished job replaced the model that continued it

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Step 100 was published over step 300, with status 0. 0.4.0 refused the rerun.

**Cause.** A copy of a commit keeps the start time of its job, and an equal start time meant an export of the
same job, which never blocks a publication.

**Fix.** A job that resumes a copy is ordered by its own start, so the usual rules apply. An export with the
same order but another training hash, as from a copied state directory, is not replaced by a result that the
output has had.

**Test.** `tests/cluster/test_continued_publication.py`, and the last test of
`tests/export/test_model_order.py`.

**Notes.** Comparing the steps was rejected: after runs of 1 and 3 epochs, a new one of 2 must publish. The
copy keeps `start_time`, by which the launcher recognizes the published result of the original job.

<a id="wrong-clock-of-earlier-export-blocks-publication"></a>

## An export with a fast clock withheld its own successor

**Found by** an independent model-run test of recovery.

**Symptom.** The successor exited with 3.

**Cause.** Jobs were ordered by their start times alone.

**Fix.** A job is [ordered after](../design/publication.md#the-order-of-jobs) its warm start and the model that its
output had at its start.

**Test.** `test_job_replaces_the_model_of_an_earlier_job_with_a_fast_clock` in
`tests/export/test_model_order.py`.
