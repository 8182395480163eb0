# A printed list was scored as an empty bag

**Found by** an independent model-run test of the input.

**Symptom.** After a request `[]`, a loaded model scored `['red']` as the empty bag: 0.35 instead of
0.96.

**Cause.** `split_text` returns lists with 32-bit or 64-bit offsets, depending on the values. The
decoder kept the descriptors of the first batch, and the kernel read raw memory with them.

**Fix.** The descriptors are keyed by the schema after the conversions, which is the one that the kernel
reads. `get_integer_format` raises for a type that the kernel cannot read, instead of assuming 64-bit
offsets.

**Test.** `test_requests_to_one_model_may_differ_in_layout` in `tests/data/test_mixed_layouts.py`.

**Notes.** Always returning `large_list` would have fixed only this conversion. The first version of the
test, with mixed encodings and spaces in its printed lists, passed on the old code. It now also runs
with text alone, and prints no spaces.
