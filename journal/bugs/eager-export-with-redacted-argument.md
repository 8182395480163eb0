# An eager export lacked a URL parameter of its factory

Found by an independent model-run test of 0.5.0.

**Symptom.** With `kwargs.url = "file:///vocabulary?tokenizer=bert"`, each load called the factory with `tokenizer=REDACTED`.

**Cause.** Only commits kept the parameters that are certainly no credentials.

**Fix.** Exports keep them too, and the definition of an eager model covers them. That of a traced model is unchanged, since its graph has their effects.
A parameter that may be a credential, such as `key`, is still omitted.

**Test.** `test_export_keeps_url_parameters_that_are_no_credentials` in `tests/models/test_eager_models.py`.
