# `export` applied the keep count of an old commit

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 3 of 7 exports remained.

**Cause.** The count came from the job in the commit, and was applied before and after writing.

**Fix.** `model.json` records the count, an exported commit can only raise it, and only a swap evicts.

**Test.** `test_exported_commit_does_not_lower_the_keep_count` in `tests/export/test_output_changes.py`.
