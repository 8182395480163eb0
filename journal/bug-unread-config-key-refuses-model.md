# An unread key of a config refuses loads and resumes (open)

- **Found by** an independent model-run test of the clients.
- **Showed as** refusals after a change of a date, a run ID or the order of a set, which 0.4.0 accepts.
- **Cause.** All of a container that the forward pass names is compared. A draft that compares only the keys in its bytecode is not reviewed or merged.
- **Not fixed,** for lack of time.
- **Test.** `test_export_scores_after_a_change_of_an_unread_config_key`, which is expected to fail.
