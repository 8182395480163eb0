# A wrong `quoting` lowered the baseline too

**Found by** an independent model-run review of the quality gate and the publication.

**Symptom.** With `quoting = false` on quoted IDs, the baseline had a log loss of 0.5277 instead of 0.4777, and a model with
0.5272 was published. `backslash_escapes` and reordered `column_names` did the same.

**Cause.** The fix for [`list_separator`](bug-gate-baseline-ignores-list-separator.md) left all other format settings exempt.

**Fix.** Only `format`, `delimiter`, `header` and `check_quotes` are exempt. For the others, `list_input_formats` gives each
combination of the old and new values, and the export's best result counts.

**Test.** `test_wrong_text_format_does_not_lower_the_baseline` and the two tests after it in `tests/export/test_gate_inputs.py`.

**Notes.** The first attempt crashed the scoring process if the old quoting gave fewer rows than the listing. The reader now
reports that as invalid input, so that combination is left out. Old `column_names` that move a label are left out too: a loss
on another column can be lower by chance.

**Cost.** Such a night needs a scoring process with one pass per combination: 2 for one changed setting, and 16 at most.
