# A job that reverted a feature exited with 0 and published nothing

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Three jobs trained on one Parquet file. The second added a feature, the third removed it, and the second
stayed published. The same happened for any reverted setting if 0.4.0 had written the published model. This was a
regression of [an earlier fix](bug-cold-retry-replaces-newer-night.md), and was never released.

**Cause.** A repeated digest counts as a retry unless the job has the published model's files. They were compared by
`file_hashes`, which depend on the selected columns, and which exports of 0.4.0 lack.

**Fix.** `has_same_training_files` compares sizes and footers if the columns differ. For an export of 0.4.0, it
recomputes that export's `training_hash` with this job's files.

**Open.** If the columns differ too, or the export is older, no comparable hash exists, and the job does not publish,
although 0.4.0 did. Comparing `data.train` there [let a retry replace a later night](bug-equal-patterns-count-as-equal-files.md),
which is worse. `shardembed export` publishes the model. The first test below has the case as an expected failure.

**Test.** `test_replaced_model_is_republished_only_on_the_published_files` and
`test_retry_on_a_restored_file_does_not_replace_a_later_night` in `tests/export/test_night_sequences.py`.
