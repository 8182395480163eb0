# `commit.url = STATE_DIRECTORY/commits` deleted each commit

Found by an independent model-run test of the commits.

**Symptom.** The agent exited 0 and left only a head.

**Cause.** The host deleted the piece meant for the URL, and the coordinator deleted the local one.

**Fix.** A host refuses a URL that is its `commits` or `snapshots` directory, also through a link or a bind mount.
Any other directory in the state directory worked, and still does.

**Tests.** `test_url_in_which_the_host_deletes_files_is_refused`, `test_host_refuses_its_commit_directory_as_the_url`.
