# A member that loses the second storage of the input is chosen again (open)

**Found by** an independent model-run review of the choice of members. `data.train` listed a directory and then a
bucket, which answered one member of four with 503. That member was chosen again until all agents exited with 75.
No commit is lost.

**Cause.** `list_storage_reads` reads only the first file of each listing, which was in the directory.

**Not fixed,** for lack of time; no fix was attempted. The one to try: check one file of each pattern, and the file
whose read has failed.

**Test.** `test_storage_check_fails_if_any_input_storage_is_lost` in `tests/cluster/test_degraded_members.py`, an
expected failure with the bucket listed second. The bucket listed first is the control.
