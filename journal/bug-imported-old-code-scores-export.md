# A loaded model ran a module that the caller had imported before an edit

**Found by** an independent model-run test of the clients.

**Symptom.** Half of the scores differed from those of the command.

**Cause.** The file was verified, but any module with its path was accepted.

**Fix.** A module of the job's directory is imported again. An installed one is if its file changed
after the process started, since a second import can fail on registered names.

**Test.** `test_module_that_the_caller_imported_before_an_edit_is_not_used` in
`tests/export/test_model_code.py`.

**Cost.** `dense_module` is no instance of a class that the caller imported first.
