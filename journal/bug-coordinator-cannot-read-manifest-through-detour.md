# A dedicated coordinator could not read the manifest that it wrote

**Found by** an independent model-run test of faults under load.

**Symptom.** It reached the first three members only through other hosts. Commits continued, but no
recovery found the manifest.

**Cause.** The manifest was written through the router and read directly.

**Fix.** All reads of commit files [fall back to the router](bug-partial-partition-blocks-restore.md).

**Test.** The case "the manifest" in `tests/checkpoint/test_routed_reads.py`.
