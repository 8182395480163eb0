# A start time in a config object made the export unloadable

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** `train` published the model, and `predict` refused it. Two hosts refused each other. No
release had this bug.

**Cause.** The checksum of a container covered numbers that no second call of the factory reproduces.

**Fix.** `models/varying_numbers.py` builds the model again, in this process and in two new ones. A number that
differs, and whose replacement by 0 and 1 changes no result, is left out: its container is recorded by its other
numbers, each under its own path. A single attribute is still restored. A differing number that does change a result
refuses the job before training, since no export of it could load.

**Tests.** In `tests/models/test_constant_identity.py`: `test_export_with_an_import_time_in_a_container_scores`,
`test_numbers_of_a_process_are_ignored_and_those_beside_them_are_not` and the three tests around them.

**Notes.** The first fix compared only two calls of the factory, and so missed the time of the import and the process
ID. Other options: a second import in the same process repeats its side effects, a fork is unsafe beside the threads of
Arrow, and searching the code for a number's name would drop constants under computed keys. The two new processes
are compared with each other, because this one may have read an older version of a file.

**Cost.** One more call of the factory. A model that has the process ID, or a number with six or more significant
digits, costs a process of about 2 s on each host, and a second one if a number differs. Smaller random integers
are not found. A container with a varying number is not compared if it has more than 1,024 others. Commits and exports
have the field `varying_numbers`.
