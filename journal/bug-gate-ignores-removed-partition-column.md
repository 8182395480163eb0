# The gate could not read a partition column that the job had removed

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The baseline was step 0, and a model 8% worse than the export was published.

**Cause.** The scoring process reuses the job's listing, which has the partition values of the job's columns
only.

**Fix.** The reader takes each column that the listing lacks from the file's path, as it did for kept columns.

**Test.** `test_export_reads_a_partition_column_that_the_job_has_removed` in
`tests/export/test_gate_inputs.py`.
