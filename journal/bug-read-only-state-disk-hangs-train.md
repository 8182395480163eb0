# `train` hung on a state disk that had become read-only

**Found by** an independent model-run test of the operator's tools.

**Symptom.** ext4 was remounted read-only after an error. `train` neither named the disk nor ended at the wait timeout.

**Cause.** The launcher's check of the disk knew only a lack of space, and [failed restarts](bug-train-restarts-failing-agent-forever.md) had no timeout.

**Fix.** That check also reports `EROFS` and `EIO`. Nothing can be written there, so `status` makes the same check once the
status file is old, and adds the result to "No agent has reported".

**Test.** `test_read_only_state_directory_is_named` covers the check. The whole case needs a loop device, and only the tester's script ran it.
