# A failover after the publication at a deadline evicted the previous export

**Found by** an independent model-run test of the core.

**Symptom.** The next coordinator trained one more step and published again. With `keep_count = 2`, the export
of the night before was deleted.

**Cause.** The second export had another digest, so it counted as another model.

**Fix.** The results of one job under one deadline replace each other, and a rollback withdraws them together.
Reading the output at each recovery, to train nothing more, was rejected: its outage would stop the training.

**Test.** `test_second_result_under_one_deadline_replaces_the_first` in `tests/export/test_model_order.py`.
