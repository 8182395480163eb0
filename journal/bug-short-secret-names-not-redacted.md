# `auth=` and `pwd=` in a URL were stored

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Their values reached `model.json`.

**Cause.** Redaction goes by the name of a query parameter, and lacked these.

**Fix.** It also covers `auth`, `authorization`, `jwt`, `pass`, `passphrase`, `passwd`, `pwd` and `sas`, as
whole words.

**Test.** `test_only_credentials_are_removed` in `tests/config/test_redaction.py`.

**Notes.** Removing every value would change the URLs in `model.kwargs`, from which an export builds its
model.
