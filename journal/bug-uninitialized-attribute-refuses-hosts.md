# Uninitialized memory made hosts refuse each other

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A job with an unused `torch.empty(1)` attribute was refused on three hosts. No release had this
bug.

**Cause.** Its memory was hashed as a constant.

**Fix.** The check builds the module once more in PyTorch's deterministic mode, which fills such memory, and
omits the tensors that show the fill value.

**Test.** `test_ordinary_object_trains_and_scores_as_a_literal` in `tests/models/test_object_inspection.py`.

**Notes.** Omitting every tensor that the fixed samples do not read would miss one in a rare branch. Comparing
two plain builds misses memory that is equal by chance.

**Cost.** One more call of the factory. Memory of `numpy.empty` in an attribute, or an unseeded NumPy array, is compared
[only if the code may read it](bug-unread-config-key-refuses-model.md).
