# A key that a sublayer's constructor read was not compared

**Found by** an independent model-run test of custom models. 0.4.0 compared no config at all.

**Symptom.** `self.config = config; self.encoder = Encoder(config)`, whose constructor keeps `slice(0, cfg["history_limit"])`.
After a change of the limit, a load and a resume exited with 0. The AUC fell from 0.897 to 0.671.

**Cause.** The analysis ignored an argument of the user's class, and matched the constructor's reads only if the parameter had the
caller's name. It also missed tuple assignments, chained assignments and copies.

**Fix.** `list_aliases` links those names and binds arguments to parameters. An argument without a certain parameter is read in
full. Independently of names, a key that the import or a constructor reads counts as read in every container that has it. Only a copy
under the same key, such as `{"run_id": raw["run_id"]}`, is exempt.

**Test.** `test_key_that_a_sublayer_constructor_reads_is_compared` and the test after it, in `tests/models/test_unread_values.py`.

**Cost.** An unread key is compared if another container has a read key of the same name.
