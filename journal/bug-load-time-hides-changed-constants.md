# A load time hid changed constants

**Found by** an independent model-run review of the fixes.

**Symptom.** An export scored with a changed prior, one of 2,000 beside a time. No release had this bug.

**Cause.** More than 1,024 numbers beside an ignored one were dropped from the record.

**Fix.** They share one checksum, and the record has the ignored paths.

**Test.** `test_many_numbers_beside_a_time_are_compared_without_a_new_process` in
`tests/models/test_object_inspection.py`.
