# A server accepted updates that it could not apply

Both were found by an independent model-run test of 0.5.0. The tests are in `tests/export/test_serving_updates.py`.

## Another base with the same digest

**Symptom.** Two warm starts without steps added a table with different `initializer_scale`. A server with the first
accepted an update against the second, and 603 of 1,000 scores were wrong.

**Cause.** `model_id` is the digest, to which a row with its initial values adds nothing.

**Fix.** Each table records a checksum of all its stored values, and in an update that of the base's table. The loader
compares them. A new `model_id` would also have protected earlier loaders, but a running server would then refuse every
update after the upgrade of the trainer. A base of 0.5.0 has no checksums, so the loader hashes its rows in memory at the first update.

No update can protect a *loader* of 0.5.0. It compares only `base_model_id` with the digest of its model, which is equal for the right and the wrong base, so it
accepts an update on both or on neither. Restart such a server once with the loader of a new export.

**Cost.** The writer hashes the rows that it reads anyway. In three alternating runs with a table of 256 MB, an update
took 0.58 to 0.65 s to write instead of 0.53 to 0.59. A server reads no more than before.

## Fields in a list of structs

**Symptom.** A server of 0.4.1 accepted an update with the feature `history.item`, and then failed every request.

**Cause.** The format number ignored that its decoder cannot read a field of a list.

**Fix.** An export with a dot in a column's name has at least format 4.

**Cost.** The job does not say which structs are in lists, so 0.4.1 also refuses updates with fields of plain structs.
