# `sys.exit` in three more probes ends the job

**Found by** a model's review of the first fix for `sys.exit` in probes.

**Cause.** The attempt with placeholders, the search for a length pattern and the draw recorder caught only `InvalidJobError`.

**Fix.** They treat `SystemExit` as any other exception of the model.

**Test.** The two `test_exit_*` tests in `tests/export/test_caller_modules.py`. The attempt with placeholders has none.
