# Readers of state directories called a commit at `commit.url` lost

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `inspect`, `verify` and `export` of three of four state directories exited with 1, "cannot be restored", although
the URL was intact.

**Cause.** Only the manifest named the URL, and only the coordinator caches the manifest.

**Fix.** The head, which every host stores, has `commit_url`, without credentials as in the manifest.

**Cost.** One more field in the head. A head of 0.4.0 still needs the cached manifest. Without it, the command exits with 2 and
asks for the URL.

**Test.** `tests/checkpoint/test_uncached_manifest.py`.
