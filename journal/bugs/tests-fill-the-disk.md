# The tests filled the disk of CI

**Found by** CI, in which every test after 84% failed with `No space left on device`.

**Cause.** pytest kept the temporary directory of each test until the end, and those of earlier runs too.

**Fix.** It deletes the directory of each test that passes, and keeps one run. A whole run then peaked at 1.0 GB, sampled every 20 s.
