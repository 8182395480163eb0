# A resume on another S3 prefix was accepted

**Found by** an independent model-run test of the input.

**Symptom.** Two prefixes had files of equal names, sizes and upload seconds. The job continued on the
other rows.

**Cause.** The key of the listing cache had only these three values.

**Fix.** `get_entry_key` adds the real path and the partition directories. On S3 the change time is a
hash of the time and the ETag.

**Test.** `test_rewritten_object_has_another_cache_key` in `tests/data/test_s3_input.py`, and
`test_files_in_other_directories_have_other_cache_keys` in `tests/data/test_file_selection.py`.

**Notes.** The same key shares work among hosts, so a host with another mount path now opens all files
itself. A test that compared the listing's change time with Arrow's now compares it with that of the
reader.
