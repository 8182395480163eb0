# Broken links were left out of the input

**Found by** an independent model-run test of the input.

**Symptom.** Half of the files were links into a volume that was not mounted. The job trained on the
other half and exited with 0.

**Cause.** Arrow's listing omits an entry whose target is missing.

**Fix.** Local directories are read with `os.scandir`. A broken link that a pattern matches is refused,
and so is a pipe or device.

**Test.** `test_broken_link_is_refused` and its neighbors in `tests/data/test_file_selection.py`.

**Notes.** Two more omissions are fixed: a file named `*` hid its siblings, and `**.parquet` matched
only one level. Several `base_*` or `delta_*` directories of a transactional Hive table, which can hold
the same rows, are now refused.
