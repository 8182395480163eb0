# The serving check had no null elements and no categories

Found by an independent model-run test of 0.5.0.

**Symptom.** `export-serving` accepted a model that trims by `get_lengths(name).max()`: a history that begins with an unseen ID scored 0.461 alone
and 0.644 beside a longer one. It also accepted one that takes its tower from the first row's scene.

**Cause.** No fixed input had a null element, and dense values were only 0, -1 or in (0, 1).

**Fix.** `models/checks/input_variants.py` supplies both to the checks of the serving program, the scoring graph and the compiled program.
Dense values also lie beside the numbers that the program compares with. Their comparison changes the neighbors' values and keeps
all shapes, so that large values do not amplify the rounding of another kernel. The check remains one by samples, not a proof.

**Cost.** Up to about 250 more micro-batches of 8 samples in `export-serving`. Models with that trimming must change to be served.

**Test.** `test_dependence_that_needs_a_null_or_a_category_is_refused` in `tests/export/test_serving_purity.py`.
