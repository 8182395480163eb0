# `verify` called an earlier state directory damaged

**Found by** an independent model-run test of the changes to commits.

**Symptom.** A job had resumed from `commit.url` on other hosts. For its first state directory, `verify`
called every file missing, and `export` wrote the old step without a word.

**Cause.** The fix of [verify_passes_incomplete_backup](bug-verify-passes-incomplete-backup.md) kept the
directory's own head, but still required that commit's files at the URL, which had replaced them.

**Fix.** If the URL has a later commit of the same history, the commands read that one, as 0.4.0 did and as a resume with
those directories does. They name both steps. The directories' own commit is read only if the URL has another run or none,
and the command then says so too.

**Test.** `test_earlier_state_directories_give_the_latest_commit` and `test_state_directories_ignore_another_run_at_their_url`
in `tests/checkpoint/test_verification.py`.

**Notes.** The first fix kept the directories' commit and logged a warning, because they cannot be told from a backup. So a
script of 0.4.0 published an older model with status 0. But with `commit.url` they are no backup: they may omit files, and the
manual says to copy the URL. A copy of the URL still gives only its own commit.
