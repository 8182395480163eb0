# Three faults around an output's index and a job's ID

Independent model-run tests of 0.5.0 found them. No fix has a measurable cost beyond the reads that it names.

## A restored `model.json` revived a withdrawn model

If the backup named a model that was rolled back since, the next night continued that model and was published. The published lineage
counted as accepted, so that one forced `export` does not block all later nights. A marker file that the index itself does not
know now shows the difference. See `test_restored_index_does_not_revive_the_model_that_it_names`.

## An unreadable index was published

JSON writes NaN and infinity as null, so a job with such a value replaced `model.json` with a file that no command could read, `rollback`
included. Each index is now decoded once before the swap. See `test_unreadable_index_is_not_published`.

## A refused launch hid the commit at `commit.url`

A `train` with a mistyped setting stored a new job ID in its new state directory. The corrected command kept that ID and began at step 0.
A directory without any commit now looks for its job at the URL again. See `test_refused_launch_does_not_hide_the_commit_at_the_url`.
