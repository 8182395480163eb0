# The second rerun of a finished job replaced a newer model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The first rerun declined, and the second one published.

**Cause.** The first rerun committed the last step again, and the time of that commit counted as the job's
end.

**Fix.** A result that the output has had is never published over another model. For one that it has not had,
the provenance keeps the time of the first commit.

**Test.** `test_repeated_commit_of_a_finished_job_does_not_make_it_newer` in
`tests/cluster/test_rerun_publication.py`.
