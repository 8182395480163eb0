# A kill during a compilation kept the old machine code

**Found by** an independent model-run test of exports.

**Symptom.** After an upgrade in place, a process was killed during its first compilation. All later
processes gave the scores of the earlier source.

**Cause.** Numba writes the new index first, and it names the file number 1, which still held the
earlier release's code.

**Fix.** A file of machine code is named by the hash of its contents, and written before the index.
Files that the index no longer names are deleted.

**Test.** `test_kill_between_the_two_files_does_not_keep_old_code` in `tests/jit/test_cache_files.py`.

**Notes.** A cache that an earlier release left in this state is not used, because the hash of the
sources has changed.
