# A load accepted a constant that became None

**Found by** an independent model-run test of custom models. 0.4.0 has it too.

**Symptom.** `history_limit` changed from 5 to `null`, or the reverse. `predict` exited with 0, and the AUC fell from 0.902 to 0.673.

**Cause.** A value without numbers has no checksum, and a load compared only the paths that both records had.

**Fix.** A number attribute that is now `None` is restored. `find_changed_constant` refuses any other path that only one side has,
unless the code does not read it, a pass changes it, or a library's layer has gained or lost it. For this, `varying_numbers` also lists
uninitialized arrays, tensors that require a gradient, variables that a pass changes, and attributes without numbers. A record of 0.4.0 lacks too many paths for this
rule, so only its values that are now `None` count.

**Test.** `tests/models/test_missing_constants.py`.

**Cost.** Before it refuses, a load calls the factory again and runs a training pass, to recognize a cache that all instances share.
A layer that a setting replaces, such as `Dropout` by `Identity`, is refused even if the scores would be equal.
