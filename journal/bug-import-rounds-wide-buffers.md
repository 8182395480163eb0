# `import-torchrec` rounded wide buffers

**Found by** an independent model-run test of models and scoring.

**Symptom.** The int64 multipliers of a hash were rounded to float32, so the imported model selected
other buckets.

**Cause.** The factory's values decide whether a buffer is stored as float32, and they were zeros.

**Fix.** The import reads each tensor back, and is refused with the remedy if an integer has changed, or a float by
more than 1e-6. That includes an ordinary float64 mean of 1234.5678: [the attempt to accept
it](bug-import-rounds-time-origin.md) failed.

**Test.** `test_buffer_that_float32_would_change_is_refused` and
`test_float64_statistics_are_rounded_if_the_scores_stay` in `tests/export/test_torchrec.py`.

**Notes.** Storing it exactly is not possible here: every later load derives the layout from the factory
again.
