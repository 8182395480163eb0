# A resume accepted a changed number of the loss

**Found by** an independent model-run review of the fixes of the models.

**Symptom.** A label cap in a module variable went from 30 to 5, and the job trained a mixture with
status 0.

**Cause.** Single numbers in variables were left to the fixed samples, whose labels are 0 and 1.

**Fix.** A number that the loss names is part of the job's identity if setting it to 0 or 1 changes the
result of a fixed micro-batch. Comparing all of them would refuse a loss that logs a rank or a start
time.

**Test.** `test_single_number_of_the_loss_is_compared_if_it_affects_training` in
`tests/models/test_constant_identity.py`.

**Cost.** The check runs up to three more micro-batches per number.
