# An unmounted warm start that is also the output hides its rollback

**Found by** an independent model-run test of the fixes.

**Symptom.** With `warm_start.path` equal to `--output`, the resumed descendant of a withdrawn model exits with 0. It exports
below the empty mount point, where the next mount hides it.

**Cause.** `describe_lineage_conflict` returns for equal locations before it calls `find_unmounted_path`.

**Open.** No fix was run. By reading, that call would extend [another bug](bug-coordinator-without-mount-withholds-model.md)
to the usual layout: a coordinator that alone lacks the output's mount would end the job with 3 instead of resigning.

**Test.** `test_unmounted_warm_start_that_is_also_the_output_withholds_the_model` in
`tests/export/test_warm_start_volume.py`, an expected failure.
