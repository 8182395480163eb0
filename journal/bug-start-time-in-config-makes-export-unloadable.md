# A start time in a config object made the export unloadable

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** `train` published the model, and `predict` refused it. Two hosts refused each other. No
release had this bug.

**Cause.** The checksum of a container covered numbers that no second call of the factory reproduces.

**Fix.** The record compares two new modules. A container with such a number is recorded by its other
numbers, each under its own path. Refusing the job would have broken jobs that 0.4.0 ran rightly.

**Test.** `test_start_time_in_a_container_is_ignored_and_its_other_numbers_are_not` in
`tests/models/test_constant_identity.py`.

**Cost.** The check calls the factory once more. Such a container's numbers are not compared if it has
more than 1,024.

**Open.** A number that differs only between processes, such as the time of the import, still makes the
export unloadable: `test_export_with_an_import_time_in_a_container_scores` is expected to fail. Finding
it needs a second import of the user's code, which repeats its side effects, or a new process.
