# A file name that is not UTF-8 gave a traceback

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** The status was 1, and 2 with 0.4.0.

**Cause.** The unreleased listing by `os.scandir` returns surrogates, which Arrow cannot encode.

**Fix.** A matching file with such a name is refused by name.

**Test.** `test_file_name_that_is_not_utf8_is_refused_only_if_it_matches` in
`tests/data/test_file_selection.py`.
