# A standby that adopted a generation dropped the commit's ID rules

Found by an independent model-run test of operations.

**Symptom.** A job of 0.3.0 with `NA` in a hashed column resumed with dedicated coordinators. After a standby had
adopted the generation, a restarted member read `NA` as an ID while the others read it as null. The job exited 0 with
a wrong digest. Without that restart, only the export scored `NA` wrongly.

**Cause.** Only a coordinator that began a generation took over the unrecorded settings of the manifest. The standby
wrote manifests and the export with the job as its file states it.

**Fix.** Both kinds of driver read the manifest in one method, which now takes over those settings.

**Test.** `test_standby_stores_the_unrecorded_settings`.
