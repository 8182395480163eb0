# An assignment to `weight.data` detached a parameter from training

**Found by** an independent model-run test of the models.

**Symptom.** Training reported a log loss of 0.55, and the export scored 2.05.

**Cause.** The assignment replaced the view of the dense table, and changed neither the version counter
nor the table.

**Fix.** Each training pass compares the address, version and owner of every parameter, frozen ones too.
The model check also watches the tensors that `.data` returns, because `weight.data.clamp_(-5, 5)`
changes no initial value. The first version called `get` on the parameter dictionary, which scripted
layers lack; a comparison of digests with 0.4.0 found that.

**Test.** `test_state_outside_the_dense_table_is_refused` in `tests/models/test_model_state.py`.

**Notes.** The comparison of owners also refused `self.second.weight = self.first.weight` in the forward pass, which
0.4.0 trained rightly. A tie of existing parameters is now adopted in a module's first pass, which always has fixed
samples, and the check verifies that a prediction alone makes it too. Undoing the tie after each pass would break a
model that ties once. See `test_tie_in_the_forward_pass_equals_a_tie_in_the_constructor`.
