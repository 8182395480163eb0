# A retry trained its files twice if a later night was its warm start but not its output

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Each night wrote its own directory, and started from a link to the latest. The retry of night 1 after night 2
trained day 1 again and replaced its own result, with status 0. With a staging directory, it replaced a later night.
0.4.0 did so too.

**Cause.** `find_earlier_result` accepted an ancestor as the job's result only if the output had the warm start itself.

**Fix.** It also accepts an output that has the result or a descendant of it, if the warm start's job had the same
`warm_start.path`. That condition lets a pipeline that alternates between two outputs repeat its files.

**What remains.** With a new output, the retry has the same inputs as a deliberate replay of an old day on the latest
model, which 0.4.0 runs correctly. A refusal would stop both, so both train. The README lists this.

**Test.** `test_retry_finds_its_result_in_an_output_without_its_warm_start` in `tests/export/test_lineage.py`.
`test_retry_of_an_earlier_night_into_a_new_output_is_refused` is an expected failure.
