# A restarted host joined with other constants

**Found by** an independent model-run test of the models.

**Symptom.** After a file of the factory was refreshed and an agent restarted, the job ended with status
0 and another digest in each run.

**Cause.** Hosts compared only the fingerprint, which covers the elements that the fixed samples read.

**Fix.** The job's identity has an exact hash of each constant, including the arrays and containers in
variables that the model or the loss names. Single numbers in module variables are left to the probes,
since they are often a rank or a delay that differs among hosts.

**Test.** `tests/models/test_constant_identity.py` and `tests/cluster/test_changed_constants.py`.

**Cost.** A number attribute that differs among hosts, such as a start time, is now refused. Commits
have the field `constant_hashes`.
