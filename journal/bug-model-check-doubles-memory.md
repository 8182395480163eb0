# The model check doubled the memory

**Found by** an independent model-run review of the fixes.

**Symptom.** A job whose module loads 800 MB was killed under a limit that it used to fit. No release had this
bug.

**Cause.** Any number with six digits made the check import the module in a second process.

**Fix.** Training starts no such process. The process ID and recent times are recognized by their values. In
return, a random number, a random array or a duration that the import puts in a variable is compared
[if the code may read it](bug-unread-config-key-refuses-model.md).

**Test.** `test_many_numbers_beside_a_time_are_compared_without_a_new_process` in
`tests/models/test_object_inspection.py`, and `test_export_with_an_unused_random_number_of_the_import_scores` there.
