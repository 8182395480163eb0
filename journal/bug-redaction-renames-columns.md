# Redaction renamed a column

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** The column `device=ios&signed_in=true` was exported as `device=ios&signed_in=REDACTED`, so
the export could not score.

**Cause.** The pattern for secrets in a query needed no URL, and ran over the JSON of the whole job.

**Fix.** It applies only to the query of a URL. Of a job, only the settings that are paths are redacted
(`config/paths.py`, which the loader shares), and in an export also the URLs in `model.kwargs`.

**Test.** `tests/config/test_redaction.py`, which includes a column whose name contains a URL.

**Notes.** An export that already has the changed name cannot be mended: the original text is gone.
