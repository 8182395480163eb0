# `verify` read the previous `commit.url` of a finished job

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 0 for a state directory whose new URL lacked a segment, and status 1 once only the old URL was deleted.
- **Cause.** Readers use the URL in the latest commit. A rerun whose files had been copied to the new URL made no commit.
- **Fix.** A generation whose URL differs from the manifest's begins with a commit.
- **Test.** `test_verify_reads_the_url_to_which_a_finished_job_was_copied`.
- **Cost.** One commit without changed rows, also after a change to a coordinator that mounts the URL at another path.
