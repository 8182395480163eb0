# A training file was described as an evaluation file

**Found by** an independent model-run test of the exports.

**Symptom.** `train/part-0.csv` and `eval/part-0.csv` had one size and change time, and the job ended
with "has changed".

**Cause.** That of [the other prefix](bug-resume-accepts-other-s3-prefix.md): the key had no directory.

**Fix.** The same.

**Test.** `test_files_in_other_directories_have_other_cache_keys` in
`tests/data/test_file_selection.py`.
