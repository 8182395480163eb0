# Records of earlier releases had another meaning

**Common cause.** An upgrade changed the ID rules or the recorded constants, and some path applied the new meaning to an
old commit or export, or the reverse.

**Current rule.** Stored jobs are migrated and keep their rules. New rules get a format that earlier readers refuse, and
tests open the archives of each release. See [stored-schema.md](../design/stored-schema.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="adoption-after-upgrade-changes-id-rules"></a>

## A standby that adopted a generation dropped the commit's ID rules

Found by an independent model-run test of operations.

**Symptom.** A job of 0.3.0 with `NA` in a hashed column resumed with dedicated coordinators. After a standby had
adopted the generation, a restarted member read `NA` as an ID while the others read it as null. The job exited 0 with
a wrong digest. Without that restart, only the export scored `NA` wrongly.

**Cause.** Only a coordinator that began a generation took over the unrecorded settings of the manifest. The standby
wrote manifests and the export with the job as its file states it.

**Fix.** Both kinds of driver read the manifest in one method, which now takes over those settings.

**Test.** `test_standby_stores_the_unrecorded_settings`.

<a id="deadline-night-withheld-after-upgrade"></a>

## The first night after an upgrade was withheld at its deadline

**Found by** an independent model-run review of the publication fixes.

**Symptom.** A job with `model.factory` and no evaluation data exited with 3, although it had begun as the
published model. No release had this.

**Cause.** `has_same_constants` required equal sets of paths, and a record of 0.4.0 has fewer.

**Fix.** For a record of 0.4.0, which has two probes, only its own paths and probes are compared.

**Notes.** Loading that export checks no more than this, so scoring it would not reveal another constant either.

**Test.** `test_short_job_replaces_the_custom_model_of_release_0_4_that_it_began_as` in
`tests/compatibility/test_released_lineage.py`.

<a id="earlier-server-ignores-id-notations"></a>

## A running server of 0.4.0 scored an update with its old ID rules

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** After `apply_update`, the text `-0.0` scored 0.289, and 0.430 in `predict`.

**Cause.** The index gained `id_notations` under the same format name, and the old loader ignores unknown
keys.

**Fix.** An export with `list_separator`, or with `hash` and the current notations, has format 3, which the
old loader refuses. Others keep format 2.

**Test.** `test_newer_id_rules_have_a_format_that_earlier_loaders_refuse` in
`tests/export/test_serving_purity.py`.

**Notes.** Servers of such models need one restart from a full export.

<a id="rerun-after-upgrade-duplicates-export"></a>

## After an upgrade, a rerun stored its model twice

**Found by** an independent model-run review of the publication fixes.

**Symptom.** The rerun of a finished job with `model.factory` evicted a good export, and `rollback` published
the same model again. No release had this.

**Cause.** The identity hashed the record of the constants, and 0.4.1 records more of them than 0.4.0.

**Fix.** `has_same_definition` compares two records by their values, and ignores the constants that 0.4.0 did
not record. Retention, reruns and retries use it. `data.id_notations` left the identity, because a retry from
initial values has the same weights with another value of it.

**Notes.** Leaving the constants out of the hash was rejected: a job without steps that changes one would evict
its predecessor. That can still happen once, as in 0.4.0, for a constant that neither the record of 0.4.0 nor
its probes show.

**Test.** `test_repeated_export_of_a_custom_model_of_release_0_4_is_stored_once` in
`tests/compatibility/test_released_lineage.py`.

<a id="retry-after-upgrade-deletes-other-model"></a>

## A retry after an upgrade deleted an export with other scores

**Found by** an independent model-run repetition of the fault check.

**Symptom.** A job of 0.4.0 with a hashed table was repeated without its state. Its old export was
deleted as a duplicate, although the two score the ID `-0.0` differently.

**Cause.** A model's identity does not include `id_notations`, so that a retry is recognized.

**Fix.** The check for a duplicate compares that setting if a table is hashed.

**Test.** `test_retry_keeps_the_export_with_the_earlier_id_notations` in
`tests/compatibility/test_released_lineage.py`.

<a id="warm-start-changes-id-rules"></a>

## A warm start from an export of 0.4.0 read other rows

**Found by** an independent model-run review of the publication fixes.

**Symptom.** With printed lists of UUIDs in a hashed column, the table was reported as loaded, and the published
AUC fell from 0.8485 to 0.7987. No release had this.

**Cause.** Only a resume took over `data.id_notations`. The gate took step 0, which had already lost the rows,
for the export.

**Fix.** A job that loads a hashed table inherits the setting, in `reference` and in the coordinator, which
sends it with `Restore`.

**Notes.** Scoring the export for the gate was rejected: it withholds every later night, and does nothing
without evaluation data. The cost is that a nightly chain keeps the old rules until it starts from initial
values. `validate --full` still checks the input by the current rules.

**Test.** `test_warm_start_keeps_the_rows_of_hashed_ids` in `tests/compatibility/test_released_lineage.py`.
