# The state of an output was not read and changed atomically

**Common cause.** The published, kept and withdrawn exports were spread over links and marker files, and `model.json`
was replaced without a condition. Concurrent or interrupted commands acted on an outdated or partial state.

**Current rule.** `model.json` has the whole state, and changes only by a compare-and-swap. A reader that finds it
changed starts again. See [publication.md](../design/publication.md#compare-and-swap).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="damaged-index-deletes-kept-exports"></a>

## A damaged index made the next export delete all kept ones

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a truncation of `model.json`, the next job left 1 of 3 exports.

**Cause.** An invalid index was taken for none, so the new export had no link to the others.

**Fix.** `find_index` returns None only for an absent file. Jobs are refused before training. If the file is
deleted, the history is rebuilt from the copies of the indexes.

**Test.** `test_damaged_index_is_refused_until_it_is_deleted` in `tests/export/test_output_changes.py`.

<a id="deleted-index-reorders-kept-exports"></a>

## After `model.json` was deleted, `rollback` published an old export

**Found by** an independent model-run review of the publication fixes.

**Symptom.** It needed two consecutive withdrawn exports between kept ones, and a later publication. No release
had this.

**Cause.** The order is rebuilt from the `index.previous` links, and the eviction of those exports deleted a
link between the kept ones.

**Fix.** A publication links each kept export to its new successor before the swap.

**Notes.** Ordering by `created_at` was rejected, because it has whole seconds of different clocks.

**Test.** `test_deleted_index_keeps_the_order_around_evicted_withdrawn_exports` in
`tests/export/test_output_recovery.py`.

<a id="export-applies-old-keep-count"></a>

## `export` applied the keep count of an old commit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 3 of 7 exports remained.

**Cause.** The count came from the job in the commit, and was applied before and after writing.

**Fix.** `model.json` records the count, an exported commit can only raise it, and only a swap evicts.

**Test.** `test_exported_commit_does_not_lower_the_keep_count` in `tests/export/test_output_changes.py`.

<a id="killed-eviction-blocks-rollback"></a>

## An interrupted eviction made a rollback fail halfway

**Found by** an independent model-run test of the exports.

**Symptom.** `rollback --to` a kept export exited with 1, and had withdrawn the good ones.

**Cause.** Kept exports were derived from links and files, and markers were written before the rename.

**Fix.** `model.json` lists the stored exports, so an evicted one is never offered. A failed rollback
withdraws nothing.

**Test.** `test_export_whose_eviction_was_interrupted_is_not_listed` in `tests/export/test_output_changes.py`.

<a id="paused-coordinator-undoes-withdrawal"></a>

## A replaced coordinator deleted a rollback's marker

**Found by** an independent model-run test of the exports.

**Symptom.** Restarted agents published the withdrawn model again.

**Cause.** Markers were separate files, which a publisher deleted after its rename.

**Fix.** The withdrawn models are part of `model.json`. The files only mirror them.

**Test.** `test_paused_publisher_does_not_undo_a_rollback` in `tests/export/test_output_changes.py`.

<a id="publication-during-warm-start-ends-job"></a>

## A publication ended a job that was reading its warm start

**Found by** an independent model-run test of the exports.

**Symptom.** The job exited with 2.

**Cause.** Hosts with different exports were always taken for a wrong setting.

**Fix.** If the index has changed since the coordinator read it, the generation is repeated. `reference` exits
with 75 if the export is evicted during its load.

**Test.** `test_publication_while_the_hosts_read_the_warm_start` in `tests/cluster/test_rerun_publication.py`,
and `test_eviction_of_the_warm_start_during_its_load_is_resumable` in `tests/export/test_model_order.py`.

<a id="restored-index-undoes-withdrawal"></a>

## Restoring `model.json` from a backup undid a withdrawal

**Found by** an independent model-run review of the publication fixes.

**Symptom.** The rerun of a withdrawn night published it, and deleted its marker files. No release had this.

**Cause.** The record in `model.json` overrode the marker files, even if it was older than they were.

**Fix.** A marker file counts unless the record lists it under `revoked_marker_names`, and only such files are
deleted.

**Notes.** Counting every file was rejected: a delayed write or a crash leaves the marker of a restored model.
Each read of the state now lists the output too. A backup still gives up the later exports, which the error now
says.

The first fix missed a model that was restored before the backup and withdrawn again after it: the backup revoked
the marker's name. Each withdrawal now also writes markers with its change ID, which no earlier index can list. That
doubles the number of markers.

**Test.** `test_restored_index_keeps_a_later_withdrawal`, `test_restored_index_keeps_the_second_withdrawal_of_a_model` and
`test_outdated_marker_file_does_not_withdraw_a_restored_model` in `tests/export/test_output_recovery.py`.

<a id="retried-index-copy-deletes-newer-model"></a>

## A repeated copy on S3 replaced and deleted a newer model

**Found by** an independent model-run test of the exports.

**Symptom.** After a lost reply, the client copied its index over that of a later job.

**Cause.** The copy had no condition.

**Fix.** The [compare-and-swap](../design/publication.md#compare-and-swap). The repetition is refused, and the writer
finds its change ID in the newer index.

**Test.** `test_interleaved_commands_on_s3` in `tests/export/test_interleaving.py`.

<a id="rollback-before-rename-publishes-descendant"></a>

## A rollback just before the rename did not stop the descendant

**Found by** an independent model-run test of the exports.

**Symptom.** A job published the descendant of a model that was withdrawn while it wrote its dense file.

**Cause.** The last check and the rename were separate steps.

**Fix.** The verdict is made on the state that the [compare-and-swap](../design/publication.md#compare-and-swap)
expects, and again after a conflict. A rollback in a warm start's location that is not the output can still
fall after the check: no operation spans two locations.

**Test.** `test_rollback_just_before_the_swap_withholds_the_descendant` in `tests/export/test_model_order.py`.

<a id="rollback-overwrites-concurrent-publication"></a>

## A rollback erased a model that was published meanwhile

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A model that a job published while `rollback` verified weights was in no list afterwards.

**Cause.** The rollback read the history before the verification, and replaced `model.json` without comparing
it.

**Fix.** The [compare-and-swap](../design/publication.md#compare-and-swap). After another change the rollback exits with
2 and names `--to`. Restarting it was rejected: it would withdraw the new model and publish the bad one.

**Test.** `test_rollback_does_not_replace_a_model_that_it_has_not_seen` in
`tests/export/test_output_changes.py`.

<a id="rollback-retry-after-outage-withdraws-two"></a>

## A rollback exited with 75 after it had published

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The documented repetition withdrew a good model.

**Cause.** Steps after the replacement of `model.json` failed like those before it.

**Fix.** The swap is the only step that counts. After an error the command looks for its change ID, and if it
cannot tell, exits with 1 and names the idempotent `--to` command.

**Test.** `test_rollback_that_may_have_published_is_never_resumable` in `tests/export/test_output_changes.py`.

<a id="scoring-lists-with-earlier-index"></a>

## `evaluate` and `predict` listed with one export and scored with the next

**Found by** a model's reading of the scoring code, and reproduced by the project's test.

**Symptom.** If a night was published during the listing, the new model was scored on the evaluation
files of the previous one.

**Cause.** `model.json` was read twice.

**Fix.** The input is listed again if the opened export is another one.

**Test.** `tests/export/test_scoring_publication.py`.

<a id="stalled-index-copy-names-deleted-parts"></a>

## A stalled copy on S3 made the index name deleted files

**Found by** an independent model-run test of the exports.

**Symptom.** The copy of a replaced coordinator took effect after its successor had deleted its parts.

**Cause.** The protocol assumed that deleting the source makes the copy fail.

**Fix.** The [compare-and-swap](../design/publication.md#compare-and-swap). The parts of an attempt whose request got no
reply also stay for two more changes, in case a store applies it long after checking its condition.

**Test.** `test_interleaved_commands_on_s3` in `tests/export/test_interleaving.py`.
