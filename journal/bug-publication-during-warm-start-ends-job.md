# A publication ended a job that was reading its warm start

**Found by** an independent model-run test of the exports.

**Symptom.** The job exited with 2.

**Cause.** Hosts with different exports were always taken for a wrong setting.

**Fix.** If the index has changed since the coordinator read it, the generation is repeated. `reference` exits
with 75 if the export is evicted during its load.

**Test.** `test_publication_while_the_hosts_read_the_warm_start` in `tests/cluster/test_rerun_publication.py`,
and `test_eviction_of_the_warm_start_during_its_load_is_resumable` in `tests/export/test_model_order.py`.
