# An eager export lacked a URL parameter of its factory

Found by an independent model-run test of 0.5.0.

**Symptom.** With `kwargs.url = "file:///vocabulary?tokenizer=bert"`, each load called the factory with `tokenizer=REDACTED`.

**Cause.** Only commits kept the parameters that are certainly no credentials.

**Fix.** Exports keep them too, and the definition of an eager model covers them. That of a traced model is unchanged, since its graph has their effects.
A parameter that may be a credential, such as `key`, is still omitted.

**Test.** `test_export_keeps_url_parameters_that_are_no_credentials` in `tests/models/test_eager_models.py`.

## Open: `key` and `cache_key`

A load refuses such an export if the factory fails or its fixed samples score differently. The error blamed a changed constant. It now names the parameter and the remedy
(`test_load_names_the_url_parameter_that_the_export_lacks`). No fix was built, since each option is worse:

- Storing the value publishes a secret whenever it is one. `key` is the name of Google's API keys, and the model depends on those too.
- Refusing before training needs a call of the factory with a wrong credential. It would stop jobs of 0.5.0 whose export is only used for its tables or a warm start.
- Reading the value from a job file at each load is a new interface.
