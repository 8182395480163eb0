# The serving check had no null element and no integer dense value

**Found by** an independent model-run test of models and serving. Release 0.5.0 has it.

**Symptom.** A model trimmed its history to the maximum of `get_lengths`. A row with an unseen ID scored 0.461 alone and 0.644 beside a longer history.

**Cause.** A null keeps its index but is not counted, and no fixed input had one. Dense values were only 0, -1 or between 0 and 1, which also hid `dense[0, 0].long()`.

**Fix.** The check also scores sequences whose first or last element is null, and a sample whose dense values are another integer than its neighbors'.

**Test.** `tests/export/test_serving_purity.py`.

**Cost.** Four more comparisons. The check still consists of examples, and the fixed inputs of training have no nulls, since their hashes are stored.
