# Redaction covered too little or too much

**Common cause.** Secrets were removed at selected call sites, by a pattern that also matched text outside URLs.

**Current rule.** Only URLs are redacted, at each boundary: stored records, both output streams and the exceptions of
the Python API. Secrets are still recognized by the parameter's name. This rule has no design note; [the
manual](../../docs/operations.md) states it.

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="redaction-renames-columns"></a>

## Redaction renamed a column

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** The column `device=ios&signed_in=true` was exported as `device=ios&signed_in=REDACTED`, so
the export could not score.

**Cause.** The pattern for secrets in a query needed no URL, and ran over the JSON of the whole job.

**Fix.** It applies only to the query of a URL. Of a job, only the settings that are paths are redacted
(`config/paths.py`, which the loader shares), and in an export also the URLs in `model.kwargs`.

**Test.** `tests/config/test_redaction.py`, which includes a column whose name contains a URL.

**Notes.** An export that already has the changed name cannot be mended: the original text is gone.

<a id="short-secret-names-not-redacted"></a>

## `auth=` and `pwd=` in a URL were stored

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Their values reached `model.json`.

**Cause.** Redaction goes by the name of a query parameter, and lacked these.

**Fix.** It also covers `auth`, `authorization`, `jwt`, `pass`, `passphrase`, `passwd`, `pwd` and `sas`, as
whole words.

**Test.** `test_only_credentials_are_removed` in `tests/config/test_redaction.py`.

**Notes.** Removing every value would change the URLs in `model.kwargs`, from which an export builds its
model.

<a id="url-signature-in-python-error-and-import-log"></a>

## A URL's signature reached exceptions and standard output

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** It was in the error of `load_model` and in the output of `import-torchrec`.

**Cause.** Only standard error was redacted.

**Fix.** The consoles and `print_json` redact all that they print, and the functions of the Python API redact
each exception with its causes.

**Test.** The tests of the signature in `tests/export/test_locations.py`.

**Notes.** Redaction in the base class of the errors would miss their causes, such as an OSError.

<a id="warm-start-url-credentials-stored"></a>

## The signature of a warm start was stored and printed

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** With `?sig=...` in `warm_start.path`, the signature was in `model.json`, the manifest, the
metadata store and both output streams.

**Cause.** Only the job, events, status and errors were redacted. The report of a warm start and the
message of an outcome also contain URLs.

**Fix.** The report is redacted where it is built, and when it is read from a commit of an earlier
release. An `Outcome` redacts its message on construction. Everything on standard error, log records and
tracebacks included, passes through `telemetry/error_stream.py`.

**Test.** `test_no_file_or_stream_has_the_secret_of_a_warm_start_or_an_output` in
`tests/cluster/test_privacy.py`.

**Notes.** The test showed the same leak for `--output`, in the messages about a withdrawn model.
