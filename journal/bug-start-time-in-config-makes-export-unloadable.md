# A start time in a config object made the export unloadable

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** `train` published the model, and `predict` refused it. Two hosts refused each other. No
release had this bug.

**Cause.** The checksum of a container covered numbers that no second call of the factory reproduces.

**Fix.** `models/varying_numbers.py` builds the model again, and recognizes the process ID and recent times by their
values. Such a number, or one that differs, whose replacement by 0 and 1 changes no result, is left out: its container is recorded by its other
numbers, each under its own path. A single attribute is still restored. A differing number that does change a result
refuses the job before training, since no export of it could load.

**Tests.** In `tests/models/test_constant_identity.py`: `test_export_with_an_import_time_in_a_container_scores`,
`test_numbers_of_a_process_are_ignored_and_those_beside_them_are_not` and the three tests around them.

**Notes.** The first fix compared only two calls of the factory, and so missed the time of the import and the process
ID. The second built the model in two new processes, which [doubled the memory](bug-model-check-doubles-memory.md).
Other options: a second import in the same process repeats its side effects, a fork is unsafe beside the threads of
Arrow, and searching the code for a number's name would drop constants under computed keys.

**Cost.** One more call of the factory. A random number or a duration of the import is not found. Commits and exports
have the field `varying_numbers`.
