# A full state disk hid `commit.url` from `export`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The coordinator's disk was full at the last commit. `verify` and `export` of all state directories called it lost.

**Cause.** A full disk omits the cached manifest, which was the only record of the URL.

**Fix and test.** Those of [the missing directory](bug-state-directories-do-not-reach-commit-url.md).
