# The check of the loss never ended

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With its ratio set to 0, the loop `while edge < 3600: edge *= RATIO` ran forever. Setting `DEBUG`
to 1 ran that branch. No release had this bug.

**Cause.** The user's code ran unrestricted on values that it was not written for.

**Fix.** `models/replaced_numbers.py` counts the instructions of the user's code with the real values. With
replaced ones, it stops the code at any other instruction, which decides nothing, or at ten times the count,
which makes the number a constant.

**Test.** `test_replaced_number_reaches_no_other_branch_and_no_endless_loop` in
`tests/models/test_object_inspection.py`.

**Notes.** Comparing every number would refuse a loss that logs a rank, and watching PyTorch's arguments
misses a derived number.

**Cost.** The instructions that are reached still run with the replaced value, and libraries are not traced.
