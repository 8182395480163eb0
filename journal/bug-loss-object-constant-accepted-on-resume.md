# A resume accepted a changed constant of a loss object

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** A job trained with two caps and exited with 0, if the loss was a module, a closure or a partial.

**Cause.** Only the globals that a plain function names were read.

**Fix.** The loss itself is a variable. If a pass changes it, as with a call counter, its other attributes are
compared one by one.

**Test.** `test_hosts_compare_the_constants_of_a_loss_object` in `tests/models/test_object_inspection.py`.

**Cost.** A rank in an attribute of a loss that no pass changes now refuses a host.
