# A member whose link to the input dropped large packets was chosen again

**Found by** an independent model-run review of the choice of members. Packets above 1,400 bytes from S3 to one member
of four were dropped. That member was chosen again, and all agents exited with 75.

**Cause.** The check of the input read one byte, whose reply fits into a small packet.

**Fix.** Each check transfers 16 KiB, which exceeds a jumbo frame, and reads the largest file of a pattern.

**Cost.** The recovery took 63 s in one run. The generation that starts before the checks have their results still
has that host, and must fail first.

**Test.** `test_storage_check_fails_if_large_replies_are_lost` in `tests/cluster/test_degraded_members.py`. Its server
returns an error in place of each large reply, so that no timeout has to pass.
