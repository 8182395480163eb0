# A gated warm start of 0.4.0 did not resume after its evaluation directory was renamed

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** The resume was refused as if the files had changed.

**Cause.** The baseline's fingerprint of 0.4.0 covers the name of the directory.

**Fix.** The earlier name is taken from the job in the commit. The baseline then gets the current fingerprint,
since the next commit has the new name.

**Test.** `test_baseline_of_an_earlier_release_survives_a_renamed_directory` in
`tests/data/test_file_selection.py`.

**Notes.** A name that a wildcard matched is not stored, so renaming such a directory is still refused.
