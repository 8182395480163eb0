# `evaluate` and `predict` needed a temporary directory

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a read-only root file system, `evaluate` and `demo` ended in a traceback, and `predict` blamed its output.
Release 0.4.0 did the same.

**Cause.** The fork server of the scoring workers listens on a socket in the temporary directory.

**Fix.** If the server cannot start, the workers are spawned. `demo` exits with 2 and names `--directory`.

**Test.** `tests/cli/test_temporary_directory.py`.

**Notes.** `validate`, `inspect`, `verify`, `plan`, `train`, `export` and `report` worked. `export-serving` still exits
with 2 and names the cause, because `torch.export` needs that directory.

**Cost.** Without the server, each worker imports PyTorch.
