# A member that loses the mount of the input ends the job (open)

**Found by** an independent model-run review of the choice of members. The input was unmounted on one member of
four. The job ended with status 2 and ENOENT, and the error did not name the host. 0.4.0 does the same. No commit
is lost.

**Cause.** `translate_read_errors` takes a missing file for invalid input, `classify_error` makes that `fatal`, and
`find_fault` ends the job before any storage check compares the hosts.

**Not fixed,** for lack of time; no fix was attempted. The one to try: pause for a missing or unreadable listed file,
let all hosts check that file, and end the job only if none can read it. Expired credentials on one host probably
take the same path; that was not run.

**Test.** `test_input_mount_lost_by_one_member_pauses_the_job` in `tests/cluster/test_degraded_members.py`, an expected
failure for ENOENT. ESTALE is the control.
