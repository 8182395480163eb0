# A directory of another user ended `inspect`, `verify` and `export` with a traceback

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A `PermissionError` and status 1, which for `verify` means a corrupt file.

**Cause.** The two functions that classify a location translated no error of their first listing.

**Fix.** Both raise an input error, with status 2. It costs nothing.

**Test.** `test_denied_state_directory_is_an_invalid_input` in `tests/cluster/test_shared_url.py`.
