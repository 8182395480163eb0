# `predict --keep` refused a struct with a large integer

**Found by** an independent model-run test of the clients.

**Symptom.** A struct field that is an int64 above 2^53 in one file and a whole float in another was
refused. 0.4.0 kept it. No release has this bug.

**Cause.** The values decided between integers and floats only for scalars and lists. A field always
became a float.

**Fix.** `restore_integer_types` adds candidates with the integer fields of all files, and with those of
each file.

**Test.** `test_kept_struct_fields_stay_integers_beside_whole_floats` in
`tests/export/test_prediction_files.py`.
