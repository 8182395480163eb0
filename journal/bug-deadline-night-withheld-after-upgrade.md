# The first night after an upgrade was withheld at its deadline

**Found by** an independent model-run review of the publication fixes.

**Symptom.** A job with `model.factory` and no evaluation data exited with 3, although it had begun as the
published model. No release had this.

**Cause.** `has_same_constants` required equal sets of paths, and a record of 0.4.0 has fewer.

**Fix.** For a record of 0.4.0, which has two probes, only its own paths and probes are compared.

**Notes.** Loading that export checks no more than this, so scoring it would not reveal another constant either.

**Test.** `test_short_job_replaces_the_custom_model_of_release_0_4_that_it_began_as` in
`tests/compatibility/test_released_lineage.py`.
