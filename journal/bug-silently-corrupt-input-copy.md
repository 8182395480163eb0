# Corruption in one host's copy of the input ended the job

**Found by** an independent model-run review of the choice of members. A file with an unchanged size and change time
could not be decoded on one host. Every host's check passed, so the third failure ended the job with status 2.

**Cause.** The check read only the start of the file.

**Fix.** An error after the file has been found unchanged carries the range of rows that was being read, and each
agent's check decodes that range until it has succeeded once.

**Rejected.** Hashing the whole file. For a large one, the check would time out on the healthy hosts too.

**Not detected.** Corruption that still decodes, as in Parquet pages without checksums. If it gives an invalid value,
that is an invalid row.

**Test.** `test_check_of_a_file_fails_if_this_hosts_copy_is_silently_corrupt` in `tests/cluster/test_degraded_members.py`.
