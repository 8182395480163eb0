# A large frozen parameter slows training

**Found by** an independent model-run test of the clients. No release had this bug.

**Symptom.** Training was reported to be 7 times slower than with 0.4.0.

**Cause.** `detect_parameter_writes` hashes all parameters twice per micro-batch.

**Fix.** Open, not tried. Sampling would miss conditional writes, and a cached hash must know when a restore fills the table.
