# Retries were inferred from paths and overlapping files

**Common cause.** A job guessed from patterns, paths and the previous night whether repeated files meant a retry or a
window. Both can have identical inputs.

**Current rule.** Each export has a lineage of trained files. Repeating them requires `data.allow_repeated_files` and a
`training.run_name`. See [publication.md](../design/publication.md#recognizing-a-retry), and
[publication.md](../design/publication.md#rewritten-files) for the limits.

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="growing-window-refused-after-new-feature"></a>

## A growing window was refused after a new feature

- **Found by** an independent model-run test of the clients.
- **Showed as** status 2 on the next night, which 0.4.0 trains.
- **Cause.** The hash of a large Parquet file covers only the used columns, so the night seemed to share no file with its warm start.
- **Fix.** The provenance also has a hash of each file's size and footer. These hashes decide only between jobs that read
  different columns. Uncompressed files can have equal footers, so one that several files of a job have counts only if the
  warm start's job already repeated files.
- **Rejected.** Hashing the files again with the old columns is exact, but the coordinator would read whole input files
  before the first generation. Hashing all columns would read the unused ones in every job.
- **Cost.** 8 more bytes per training file in each commit and export. If the columns change, and exactly one file of each night
  has the same size and footer but other rows, that night counts as a window, and its retry with a late file is not refused.
- **Test.** `test_growing_directory_continues_after_a_new_feature` and the four tests after it in
  `tests/export/test_night_sequences.py`.

<a id="growing-window-refused-after-upgrade-rerun"></a>

## A growing window was refused after a rerun of a night of 0.4.0

- **Found by** an independent model-run test of the clients.
- **Showed as** status 2 on the next night.
- **Cause.** The new export had file hashes, but copied the default of `is_sliding_window` from the old commit.
- **Fix.** A resume of such a commit looks up its warm start in that location's history, for at most 3 s, and compares the
  files as a new job does. Without that export, `is_sliding_window` is null, and the next job is accepted as it is after an
  export of 0.4.0.
- **Cost.** In that last case a retry with a late file is accepted too, as 0.4.0 documented. Nothing stored separates the two:
  a job on days 1 to 3 after one on days 1 and 2 is a retry if the night before had day 0, and a window's next night if it
  had days 0 and 1. Release 0.4.0 stored one hash of that night's files, which cannot be recomputed without day 0.
- **Test.** `tests/compatibility/test_released_windows.py`, on state directories that 0.4.0 wrote. It replaces a test that
  imitated the resume. The accepted retry is an expected failure there.

<a id="resumed-retry-trains-twice"></a>

## A retry that began with `max_steps = 0` trained its files twice

**Found by** an independent model-run test of nightly sequences.

**Symptom.** A night ran with `training.max_steps = 0`, then in full in the same state directory. A retry of both
commands in a new state directory trained on the published result again, and replaced it.

**Cause.** Only a job's start called `find_earlier_result`, but `max_steps` changes the `training_hash` at a resume.

**Fix.** A resume with steps left calls it too, if its `training_hash` has changed to that of an ancestor.

**Test.** `test_retry_that_begins_with_fewer_steps_is_finished` in `tests/cluster/test_nightly_publication.py`.

**Late file.** It changes the `training_hash`, so that retry still trained twice. A resume with steps left now calls
`check_new_files` if its `settings_hash` has changed: `test_resumed_retry_with_a_late_file_publishes_nothing`.

**Cost.** The second night of a [growing window that equals such a retry](#sliding-window-refused-after-missing-day)
is refused at that resume, as it is at a start, and has the same remedy. Both checks are skipped if the warm start is unreadable.

<a id="retry-accepts-partial-export"></a>

## A retry took a partial export for its result

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It exited with 0, and step 350 of 10,000 stayed published.

**Cause.** An exported commit has the training hash of its job.

**Fix.** The lineage records the step of an exported commit. Below the job's last step, the retry is refused
with both remedies.

**Test.** `test_retry_does_not_take_a_partial_export_for_its_result` in `tests/export/test_model_order.py`.

<a id="retry-after-upgrade-trains-files-twice"></a>

## The retry of the first night after an upgrade trained its files twice

**Found by** an independent model-run review of recent changes.

**Symptom.** Nights replaced the files under `incoming/*.parquet`. The retry of the first night after an upgrade or an
import, with one late file, started from its own result and exited with 0.

**Cause.** Exports of 0.4.0 and imports list no training files. The fix for
[growing windows](#sliding-window-refused-after-missing-day) took equal patterns for shared files there, and so the
chain for one that repeats its files by design.

**Fix.** That guess is removed. Only equal hashes show a shared file.

**Test.** `test_late_file_is_refused_after_an_export_without_file_hashes` in `tests/export/test_night_sequences.py`.

**Cost.** At first, a window that really grows was refused on its second night after the upgrade. Now
`find_unlisted_window` proves the shared files: it takes as many files from the start of the listing as give the export's
sample count, and recomputes its `training_hash` from them. `test_growing_directory_continues_an_export_without_file_hashes` shows it.
New files can also sort first, or between the others as `day-10` does, so it tries the last and the oldest files too:
`test_growing_directory_continues_an_upgrade_if_new_files_sort_first` and the test before it.
The refusal remains if that job stopped early, or if new files sort between the others and their change times give no order,
as on S3. Trying every subset takes exponential time. One night with other settings, such as a
`training.max_steps` that it never reaches, then records the shared files, and the refusal names that remedy.

<a id="retry-after-upgrade-trains-twice"></a>

## The retry of a night that 0.3.0 began trained the day twice

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The retry did not recognize its result.

**Cause.** The training hash covered the ID rules that the resumed job had taken over from its commit.

**Fix.** It covers the job as it was loaded. Such a job also looks up its ancestors in the history of its warm
start, so that a rollback withholds it.

**Test.** `test_resumed_job_has_the_training_hash_of_its_retry` in
`tests/compatibility/test_released_lineage.py`.

<a id="retry-after-zero-step-job-trains-twice"></a>

## A retry trained twice after a job without steps

- **Found by** an independent model-run test of the clients. The second order below was found during the fix.
- **Showed as** a published retry of 2,100 samples, of which 100 were new.
- **Cause.** A job was compared with its warm start's job even if that had trained nothing. Before the night, such a job's
  files counted as an overlap, so the night counted as a window. After the night, its other `max_steps` hid the night's settings.
- **Fix.** A job with `max_steps = 0` stores the `TrainingWindow` of its warm start, and its successors are compared with that.
- **Rejected.** Ignoring its files would refuse a growing window two nights later.
- **Test.** `test_late_file_is_refused_after_a_job_without_steps` and the two tests after it in
  `tests/export/test_night_sequences.py`.

<a id="retry-from-newest-export-trains-twice"></a>

## A retry from its own result trains its files twice if both of its paths are new

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Each run writes a new directory and starts from the newest one. The retry of a finished day trains that day
again, and exits with 0. 0.4.0 does so too.

**Cause.** `has_replaced_own_warm_start` takes a job with another `warm_start.path` than the export's job for a later stage.

**Not fixed: the two jobs have equal inputs.** Both of these users run the same commands on the same files:

```sh
shardembed train job.toml --set warm_start.path=model_0 --output model_1 --state-dir state_1
shardembed train job.toml --set warm_start.path=model_1 --output model_2 --state-dir state_2
```

One has a scheduler that lost the first command's status. The other trains one epoch per run and keeps each epoch's model,
which 0.4.0 does correctly. The job, the options, the exports and the state directories are equal, so every rule gives both
the same result. A refusal of the retry would also refuse the second stage. A setting that declares a stage would stop the
existing pipelines that lack it.

**Remedy.** With the first run's `warm_start.path`, a retry gives the same digest, or is refused if that path is a link that
now names its result. The README and the manual say so.

**Test.** `tests/export/test_chained_outputs.py`. Its expected failure makes the same calls as its test of a second stage.

<a id="retry-with-dated-output-trains-twice"></a>

## A retry trained its files twice if a later night was its warm start but not its output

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

<a id="retry-with-late-file-trains-twice"></a>

## A retry with one late file trained the day twice

**Found by** an independent model-run test of the exports.

**Symptom.** It started from its own result, and exited with 0.

**Cause.** One hash covered all files, so any difference made a new job.

**Fix.** The provenance has a hash of the settings and 8 bytes per file. A job with the settings and all files
of its warm start's job is refused. Chains that repeat their files by design, such as
[sliding windows and growing directories](#sliding-window-refused-after-missing-day), pass.
Exports of 0.4.0 lack these hashes.

**Test.** `test_retry_with_a_late_file_is_refused` in `tests/export/test_model_order.py`.

<a id="sliding-window-refused-after-missing-day"></a>

## A sliding window was refused after a day without samples

**Found by** an independent model-run review of the publication fixes.

**Symptom.** When that day left the window, the job exited with 2. No release had this.

**Cause.** Its files included all those of its warm start's job, like those of [a retry with a late
file](#retry-with-late-file-trains-twice).

**Fix.** Each job records whether it shares files with its warm start's job (`is_sliding_window`), and whether it has the
same patterns (`has_constant_patterns`). `has_moved_window` accepts the successor of a job that shared files, unless that
job changed its patterns and the successor does not. It also accepts a job that drops some patterns and keeps others.
An export of 0.4.0 lists no files, so [a job shares none with it](#retry-after-upgrade-trains-files-twice).

**Notes.** The first fix required changed patterns, so it still refused windows over one directory and growing
directories, which 0.4.0 trained as documented. Two pairs of cases have equal settings, files and warm starts, so no rule
separates them:

| Input | Is also | Outcome |
|---|---|---|
| The next night of a window under a constant pattern | Its retry with a late file | Accepted. Such a chain repeats its files by design |
| A job that adds files to those of a job that repeated none, as on the second night of a window that began from another model | The retry of that job with a late file | Refused. Until then the chain had applied each sample once |

**Why no fix exists.** Let a job train `M1` from `M0` on the files `F`, and publish it. The file `x` arrives, and the same
command runs with a new state directory. In one history the scheduler retries the night, and the right result is `M0`
trained on `F` and `x`. In the other it starts the next night, and the right result is `M1` trained on them. With
`eval_fraction` or a fixed holdout, the job file, the input and the output have the same bytes in both, and a retry can
run at any time. Any rule gives both the same outcome, so it is wrong for one or refuses both. This holds for both
rows, which differ only in whether `M0` trained on a part of `F`. Only a new input, such as a name for each night, separates them.

**Test.** `tests/export/test_night_sequences.py`. Each row has an expected failure there.
