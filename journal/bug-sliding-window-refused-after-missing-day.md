# A sliding window was refused after a day without samples

**Found by** an independent model-run review of the publication fixes.

**Symptom.** When that day left the window, the job exited with 2. No release had this.

**Cause.** Its files included all those of its warm start's job, like those of [a retry with a late
file](bug-retry-with-late-file-trains-twice.md).

**Fix.** `has_moved_window` compares the patterns of `data.train`. The window has moved if some were dropped and
others kept, or if they differ and the warm start's job itself had both new and repeated files
(`is_sliding_window`).

**Notes.** Some cases cannot be told apart. Still refused: a window that fills, unchanged patterns over a
directory from which old days are deleted, and a single changed pattern before any overlap was recorded.
Accepted: the retry of a sliding window with a late file and other patterns, in a chain that repeats its files
by design.

**Test.** `test_sliding_window_passes_a_day_without_samples` and
`test_retry_of_a_sliding_window_with_a_late_file_is_refused` in `tests/export/test_night_sequences.py`.
