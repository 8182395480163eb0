# Deleting an evicted export counted as a stall

**Found by** an independent model-run test of the external services.

**Symptom.** The job restored its shards four times, and exported twice.

**Cause.** Only the hosts' work counted as progress, and the coordinator deletes.

**Fix.** Each deletion advances a counter of the generation. They are still serial.

**Test.** `test_slow_deletion_of_an_evicted_export_is_no_stall` in `tests/cluster/test_rerun_publication.py`.
