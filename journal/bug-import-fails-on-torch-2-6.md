# `import-torchrec` raised on PyTorch 2.6

**Found by** an independent model-run test of models and scoring.

**Symptom.** Reading a checkpoint directory ended with a `TypeError`.

**Cause.** `torch.distributed.checkpoint.load` has the argument `no_dist` only in later releases.

**Fix.** It is not passed. Every supported release reads in one process if no process group exists.

**Test.** `test_directory_is_read_with_the_arguments_of_torch_2_6` in `tests/export/test_torchrec.py`.
It imposes the old signature on the installed release.
