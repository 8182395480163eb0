# A `.ready` file with the list separator 0x1D was skipped

**Found by** an independent model-run review of the fixes.

**Symptom.** A job without a header trained on 70,000 of 90,000 samples, with status 0.

**Cause.** `str.splitlines` also splits at 0x0B, 0x0C, 0x1C to 0x1E, U+0085, U+2028 and U+2029. The fragments
counted as lines that are no samples, so fewer than [half of the lines](bug-numeric-sidecar-read-as-samples.md)
were samples.

**Fix.** Only CR and LF end a line, as in the reader. No other code splits input with `splitlines`.

**Test.** `test_only_newlines_end_the_samples_of_a_file_named_like_a_sidecar` in
`tests/data/test_file_selection.py`.
