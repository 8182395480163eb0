# The gate's scoring process was not in the plan

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A warm start from S3 with a changed feature was OOM-killed within a limit that the planner had
accepted.

**Cause.** The process has 210 to 270 MiB of private memory beside the loaded shards.

**Fix.** The first plan of a job that scores its export leaves 256 MiB of each host to it. The process maps
the tables without readahead: with the reserve alone, it was no longer killed, but had not finished after 80
s.

**Test.** `tests/cluster/test_scoring_memory.py`, `test_export_is_mapped_without_readahead` in
`tests/export/test_gate_inputs.py`, and the shortfall of a host without free memory in
`tests/planner/test_feasibility.py`.

**Notes.** A term in the cost model would have refused every gated job near its limit, and their resumes.
`shardembed plan` does not read the export, so it omits the reserve. The reserve showed that the shortfall of
a full host omitted up to 128 MiB of its snapshot buffer. The mapped tables are page cache and are not
planned, so scoring is slow if they do not fit.
