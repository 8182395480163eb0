# The signature of a warm start was stored and printed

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
