# One invalid row selects the gate's baseline format (open)

- **Found by** an independent model-run test of the clients.
- **Showed as** a published model whose log loss rose from 0.546 to 0.627 after swapped `column_names`, and a good model that was withheld.
- **Cause.** `merge_shares` ranks formats by their valid rows before their loss.
- **Not fixed,** for lack of time.
- **Test.** `test_one_invalid_row_does_not_select_the_wrong_format`, which is expected to fail.
