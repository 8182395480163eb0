# A head was written to a new `commit.url` before its files

Found by an independent model-run test of the commits.

**Symptom.** A resumed job logged its old commit with the URL set. After the loss of its machine, neither it nor any
other `train` job could start at that URL.

**Cause.** Each generation copied the restored head to the URL, wherever its files were. `train` reads the manifest
of every job's head there to choose its ID.

**Fix.** `_complete_head` writes a head to the URL only if all of its files are there. Until then the head is not
reported, and nothing at the URL is deleted: the same mistake let a job that returned to an earlier URL delete the
last complete commit there. `train` ignores a head of an earlier release whose job has no other file at the URL.

**Tests.** `test_new_url_gets_no_head_before_its_files`,
`test_earlier_commit_at_the_url_stays_until_a_complete_one_replaces_it`,
`test_head_without_files_of_an_earlier_release_blocks_no_job`.
