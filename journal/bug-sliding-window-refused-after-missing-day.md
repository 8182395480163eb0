# A sliding window was refused after a day without samples

**Found by** an independent model-run review of the publication fixes.

**Symptom.** When that day left the window, the job exited with 2. No release had this.

**Cause.** Its files included all those of its warm start's job, like those of [a retry with a late
file](bug-retry-with-late-file-trains-twice.md).

**Fix.** Each job records whether it shares files with its warm start's job (`is_sliding_window`), and whether it has the
same patterns (`has_constant_patterns`). `has_moved_window` accepts the successor of a job that shared files, unless that
job changed its patterns and the successor does not. It also accepts a job that drops some patterns and keeps others.
An export of 0.4.0 lists no files, so [a job shares none with it](bug-retry-after-upgrade-trains-files-twice.md).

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
