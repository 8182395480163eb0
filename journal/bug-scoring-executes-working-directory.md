# `evaluate` and `predict` executed files of the working directory

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** A script `tokenize.py` in the working directory ran, and both commands exited with status
1.

**Cause.** The scoring processes come from a fork server, which `multiprocessing` starts as `python -c`.
That puts the working directory first on `sys.path`.

**Fix.** The server and its resource tracker get `PYTHONSAFEPATH=1`.

**Test.** `tests/cli/test_working_directory.py`.

**Notes.** The five other child interpreters already had `-P` or `-I`. `python -m shardembed` has the
working directory on its path by the definition of `-m`; the `shardembed` program has not.
