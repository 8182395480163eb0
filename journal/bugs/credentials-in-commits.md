# Commits kept the credentials in `model.kwargs`

**Found by** a model-run review of the records of 0.5.0.

**Symptom.** A password or a signature in a URL of `model.kwargs` was in every manifest, also at `commit.url`.

**Cause.** A commit kept these arguments to build the model again. But a resume builds it from the job file, and only compares them.

**Fix.** Commits, exports and the identity that hosts exchange have one redacted form of the job. The comparison ignores credentials, so a commit of 0.5.0
resumes, and a rotated password no longer prevents a resume. The model's fingerprint still covers what was read.

**Cost.** `shardembed export` calls the factory if the model's constants are too large for a commit, and then passes the URL without its credentials.

**Tests.** `tests/config/test_redaction.py` and `tests/cluster/test_privacy.py`.

## A resume then ignored a changed `?tokenizer=`

**Found by** an independent model-run test of this fix.

**Cause.** Redaction matches parts of names, so `tokenizer`, `design` and `partition_key` were not compared.

**Fix.** Commits and the comparison keep a list of such names (`ARGUMENT_SECRET_PATTERN`). Exports and messages still redact them, so the hashes of
exported models stay the same. Matching whole words would store `authtoken`, and a hash of the value would prevent a rotation.

**Open.** Any other name that could be a credential's, such as `cache_key`, is still not compared. The tests are in `tests/config/test_redaction.py`.
