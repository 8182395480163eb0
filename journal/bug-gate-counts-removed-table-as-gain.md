# A removed table's penalty counts as a gain (open)

- **Found by** an independent model-run test of the clients.
- **Showed as** a published model whose log loss rose from 0.570 to 0.639.
- **Cause.** `has_same_module` exempts every change of features, not only additions.
- **Not fixed,** for lack of time.
- **Test.** `test_removed_table_changes_a_penalty_of_the_embeddings`, which is expected to fail.
