# The retry of the first night after an upgrade trained its files twice

**Found by** an independent model-run review of recent changes.

**Symptom.** Nights replaced the files under `incoming/*.parquet`. The retry of the first night after an upgrade or an
import, with one late file, started from its own result and exited with 0.

**Cause.** Exports of 0.4.0 and imports list no training files. The fix for
[growing windows](bug-sliding-window-refused-after-missing-day.md) took equal patterns for shared files there, and so the
chain for one that repeats its files by design.

**Fix.** That guess is removed. Only equal hashes show a shared file.

**Test.** `test_late_file_is_refused_after_an_export_without_file_hashes` in `tests/export/test_night_sequences.py`.

**Cost.** At first, a window that really grows was refused on its second night after the upgrade. Now
`find_unlisted_window` proves the shared files: it takes as many files from the start of the listing as give the export's
sample count, and recomputes its `training_hash` from them. `test_growing_directory_continues_an_export_without_file_hashes` shows it.
New files can also sort first, or between the others as `day-10` does, so it tries the last and the oldest files too:
`test_growing_directory_continues_an_upgrade_if_new_files_sort_first` and the test before it.
The refusal remains if that job stopped early, or if new files sort between the others and their change times give no order,
as on S3. Trying every subset takes exponential time. One night with other settings, such as a
`training.max_steps` that it never reaches, then records the shared files, and the refusal names that remedy.
