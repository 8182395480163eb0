# A power loss left a kernel cache with which no run started

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** After a power loss soon after the first compilation, 301 cache files were empty. Every
restart exited with "the worker template process exited".

**Cause.** Numba renames its files without a sync, and lets the errors of `pickle` out. The template
took the `EOFError` for its agent's exit.

**Fix.** `jit/cache_files.py`: an unreadable index is empty, machine code is loaded only if it has the
hash in its name, and a failed write is ignored.

**Test.** `tests/jit/test_cache_files.py`.

**Notes.** Syncing each file was the alternative. It costs about 300 syncs, and does not cover a full
disk or a cache that is already damaged.
