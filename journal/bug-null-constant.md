# A load accepted a constant that became None

**Found by** an independent model-run test of custom models. 0.4.0 has it too.

**Symptom.** `history_limit` changed from 5 to `null`, or the reverse. `predict` exited with 0, and the AUC fell from 0.902 to 0.673.

**Cause.** A value without numbers has no checksum, and a load compared only the paths that both records had.

**Fix.** `find_changed_constant` refuses a recorded number that is now missing, unless the code does not read it or a library's layer
has lost it. For this, `varying_numbers` also lists variables that a pass changes, and attributes without numbers.

**Open**, as strict expected failures. A load accepts a constant that is new or was `None`, a missing array, and a missing number
of a model whose passes change shared state. Records of 0.4.0 are exempt too. The first fix refused these cases, and with them
[unchanged models](bug-filled-cache-refuses-load.md). A complete fix probably needs a record of an instance built before any pass.

**Test.** `tests/models/test_missing_constants.py`.

**Cost.** Before it refuses, a load calls the factory twice and runs both passes, to recognize a cache that all instances share.
A layer that a setting replaces, such as `Dropout` by `Identity`, is refused even if the scores would be equal.
