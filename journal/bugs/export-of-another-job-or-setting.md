# `export` published another job, or settings that had been corrected

Found by an independent model-run test of 0.5.0.

## The settings of an earlier run

**Symptom.** A finished job was run again with corrected `model.raw_outputs`. `shardembed export` then published the old scores under the same digest.

**Cause.** `export` takes the job from the manifest, and a finished job on the same hosts made no commit.

**Fix.** A finished job commits again if `[training]`, `[evaluation]`, `[export]` or `data.eval` has changed, and any job if `model.raw_outputs` has.

**Cost.** One commit without rows.

**Test.** `test_export_of_a_finished_job_has_the_settings_of_its_last_run`.

## A job below the location

**Symptom.** With a second job at `URL/experiment/commits`, `export URL` published that job's model, and `verify URL` checked it.

**Cause.** `find_stores` preferred subdirectories named `commits` to the location's own files, and `commits` to `host-*/commits`.

**Fix.** A directory with commit files is the location. A `commits` directory is read together with those of the hosts beside it.

**Cost.** One more listing.

**Test.** `test_subdirectory_hides_no_commit_of_the_location`.
