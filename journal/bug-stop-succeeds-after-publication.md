# `stop` exited with 0 although the model was published

**Found by** an independent model-run test of the core, by reading the code. A test with real agents and etcd confirmed it.

**Symptom.** The coordinator was killed directly after it had replaced `model.json`. `stop` then exited with 0, which means that
nothing was exported.

**Cause.** Only the job's outcome told etcd of a publication. Neither `stop` nor a successor that ends the job for it reads the output.

**Fix.** Directly before the swap, the coordinator stores `exported_head`, in a transaction that fails after a stop request. While
that record has the digest of the last commit, `stop` stops the job, exits with 1 and says that the model may be published. The
outcome of a finished job deletes the record. Reading the output instead would make `stop` depend on that storage.

**Cost.** One write and two reads of etcd for each publication. `stop` also exits with 1 if the swap itself failed.

**Test.** `test_stop_fails_after_the_swap_of_the_index` in `tests/cluster/test_stop_after_failover.py`.
