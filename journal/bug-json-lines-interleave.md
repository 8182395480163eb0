# The summaries of two agents were joined in one line

**Found by** a run of CI.

**Symptom.** Two agents shared one standard output, and a line had both summaries.

**Cause**, by reading. On an unbuffered output, `print` writes the text and its newline separately.

**Fix.** One write has both.

**Test.** The Slurm test in `tests/export/test_examples.py`, which shows it only rarely.
