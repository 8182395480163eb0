# `import-torchrec` rounded wide buffers

**Found by** an independent model-run test of models and scoring.

**Symptom.** The int64 multipliers of a hash were rounded to float32, so the imported model selected
other buckets.

**Cause.** The factory's values decide whether a buffer is stored as float32, and they were zeros.

**Fix.** If float32 would change an integer, or a float by more than 1e-6, the import stores the tensor as 16-bit words.
A load builds its runner with the export's words, so `predict` and serving exports are exact. An earlier fix refused these
imports, including an ordinary float64 mean of 1234.5678 that 0.4.0 accepted.

A warm start had the same mistake: it rounded an export's words if the job's factory needed none. It is now refused.

**Test.** `test_wide_buffer_is_imported_exactly_and_never_rounded` and `test_float64_statistics_keep_their_scores` in
`tests/export/test_torchrec.py`.

**Cost.** That warm start is also refused if the rounding is harmless: [the attempt to detect
this](bug-import-rounds-time-origin.md) failed. Training cannot use the export's words: hosts derive the layout of commits
from the factory, a resume does not read the warm start's layout, and words cannot accumulate a buffer's changes.
`test_float64_statistics_are_a_valid_warm_start` has the remedy and an expected failure.

No tolerance on the values can replace that refusal. Rounding moves a mean of 1,700,000,060 by 60, which changes
`(x - mean) / deviation` by 2e-6 for a deviation of 3e7, and by 0.06 for one of 1,000. The deviation may be a literal
in the code, so both exports have the same tensors. Storing the export's layout in the job's commits was not tried.
