# A member that lost the second storage of the input was chosen again

**Found by** an independent model-run review of the choice of members. `data.train` listed a directory and then a
bucket, which answered one member of four with 503. That member was chosen again until all agents exited with 75.

**Cause.** The check read only the first file of each listing, which was in the directory.

**Fix.** Every agent [checks the file whose read failed](bug-member-loses-input-mount.md). A stall names no file, so
the check of the input also reads one file of each pattern, or of 8 evenly spaced patterns if there are more.

**Not detected.** A storage that hangs without an error on one host, if none of those 8 patterns is on it.

**Test.** `test_storage_check_fails_if_any_input_storage_is_lost` in `tests/cluster/test_degraded_members.py`.
