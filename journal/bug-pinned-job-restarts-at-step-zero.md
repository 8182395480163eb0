# With `--pin-cores`, a new state directory ignored its job's commit

**Found by** an independent model-run review of the changes to recovery. A regression of [the comparison of model code](bug-other-model-code-takes-job-id.md).

**Symptom.** A layer recorded the number of usable cores. The same command in a new state directory started at step 0 under a new ID.

**Cause.** The launcher built the model on all of its cores, and the hosts on theirs. The difference counted as other code.

**Fix.** The launcher builds it on the cores of the first host.

**Test.** `test_model_is_described_on_the_cores_of_a_host`.
