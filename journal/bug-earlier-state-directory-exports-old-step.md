# `verify` called an earlier state directory damaged

**Found by** an independent model-run test of the changes to commits.

**Symptom.** A job had resumed from `commit.url` on other hosts. For its first state directory, `verify`
called every file missing, and `export` wrote the old step without a word.

**Cause.** The fix of [verify_passes_incomplete_backup](bug-verify-passes-incomplete-backup.md) kept the
directory's own head, but still required that commit's files at the URL, which had replaced them.

**Fix.** If the URL has a later commit, the directories are judged by their own copies, and the command
names the later step and how to read it.

**Test.** `test_backup_of_state_directories_keeps_its_own_commit` in
`tests/checkpoint/test_verification.py`.

**Notes.** The test that found it expected the URL's latest commit, as 0.4.0 gave, and its reproduction still fails
on that point. Such a directory cannot be told from a backup, and the export of a backup must not be the
live job's model. The changelog has the upgrade step.
