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

**Fix.** Commits and the comparison keep a list of such names (`PUBLIC_PARAMETER_PATTERN`). Exports and messages still redact them, so the hashes of
exported models stay the same. Matching whole words would store `authtoken`, and a hash of the value would prevent a rotation.

## A resume still ignored a changed `?key=` or `?cache_key=`

**Cause.** A name that was not on that list counted as a credential, so a wrong guess gave a wrong model. No rule can classify `key`: it names objects and API keys.

**Fix.** There are three classes. Certain credentials are removed, and may change. Certain arguments are stored. All others are stored as an scrypt hash, which is
compared. A wrong guess now refuses a resume, as 0.5.0 did for every credential. The salt is fixed, because hosts compare their identities.

**Cost.** A credential that is named `key` cannot be rotated in the URL. A weak one can be guessed from a commit, at about 60 ms per guess, which each process also spends once per value.

**Test.** `test_resume_refuses_another_url_parameter_with_an_ambiguous_name` in `tests/config/test_redaction.py`. `tokenizer_key` moved there from the test of rotations.
