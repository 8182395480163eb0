# A second load kept the variables of the first

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A long-running process scored 0.87 instead of 0.13, with the previous night's threshold.

**Cause.** A module whose source was unchanged was reused, although its import reads a file.

**Fix.** Each load imports the local modules again. If a module must be reused, its single numbers are
compared with those of a new process.

**Test.** `test_each_load_reads_the_current_files_of_the_import` in `tests/models/test_object_inspection.py`.

**Cost.** One import per load. A reused module with number variables costs a process of about 2 s, and its
strings are not compared.
