# `verify` reported an outage of S3 as corruption

- **Found by** an independent model-run test of the operator's tools. Release 0.4.0 has it too.
- **Showed as** status 1 and "3 of its 2 files are missing or corrupt" for an intact commit, after 2 s of status 503.
- **Cause.** `verify_commit` listed every read error as a problem. The total in the message omitted the heads.
- **Fix.** An outage ends the command with status 75. EIO in a state directory remains a problem, because that piece is lost.
  The message has no total.
- **Tests.** `test_outage_of_the_url_is_not_corruption` and `test_read_error_of_a_state_directory_is_a_problem`.
