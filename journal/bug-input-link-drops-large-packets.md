# A member whose link to the input drops large packets is chosen again (open)

**Found by** an independent model-run review of the choice of members. Packets above 1,400 bytes from S3 to one member
of four were dropped. That member was chosen again, and all agents exited with 75, 168 s after the fault at a wait
timeout of 70 s. No commit is lost.

**Cause.** The check of the input, `read_first_byte`, has a reply that fits into one small packet.

**Not fixed,** for lack of time; no fix was attempted. The one to try: read 64 KiB of the file, which exceeds a jumbo
frame.

**Test.** `test_storage_check_fails_if_large_replies_are_lost` in `tests/cluster/test_degraded_members.py`, an expected
failure. Its server returns an error in place of each large reply, so that no timeout has to pass. An error for every
read is the control.
