# Commits kept the credentials in `model.kwargs`

**Found by** a model-run review of the records of 0.5.0.

**Symptom.** A password or a signature in a URL of `model.kwargs` was in every manifest, also at `commit.url`.

**Cause.** A commit kept these arguments to build the model again. But a resume builds it from the job file, and only compares them.

**Fix.** Commits, exports and the identity that hosts exchange have one redacted form of the job. The comparison ignores credentials, so a commit of 0.5.0
resumes, and a rotated password no longer prevents a resume. The model's fingerprint still covers what was read.

**Cost.** `shardembed export` calls the factory if the model's constants are too large for a commit, and then passes the URL without its credentials.

**Tests.** `tests/config/test_redaction.py` and `tests/cluster/test_privacy.py`.
