# Readers checked other files than a restore needs

**Common cause.** `verify`, `export`, `rollback` and loads omitted a file, or selected the head and the locations
differently from a resume. They accepted damaged copies and reported intact ones as lost.

**Current rule.** A check covers every file that its consumer reads, including heads and indexes. Only a state directory
leads a reader to `commit.url`. See [export.md](../design/export.md#checksums) and [the commit
format](../../docs/commit-format.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="deadline-rerun-accepts-incomplete-export"></a>

## A rerun after the deadline accepted an incomplete export

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A weight file of the published export was missing. After `training.deadline`, a rerun said "already published"
and exited with 0, and `verify` failed. 0.4.0 did so too.

**Cause.** `ModelPublisher._find_deadline_result` read only the index. So did `find_earlier_result` for an output other
than the warm start.

**Fix.** The rerun checks the sizes of the files, as a late agent does, and otherwise exports its commit again. A retry without
its state has no commit, so it exits with 2 and names the file.

**Test.** `tests/cluster/test_deadline_repair.py`, and `test_retry_with_an_incomplete_copy_in_its_output_is_refused` in
`tests/export/test_lineage.py`.

<a id="earlier-state-directory-exports-old-step"></a>

## `verify` called an earlier state directory damaged

**Found by** an independent model-run test of the changes to commits.

**Symptom.** A job had resumed from `commit.url` on other hosts. For its first state directory, `verify`
called every file missing, and `export` wrote the old step without a word.

**Cause.** The fix of [verify_passes_incomplete_backup](#verify-passes-incomplete-backup) kept the
directory's own head, but still required that commit's files at the URL, which had replaced them.

**Fix.** If the URL has a later commit of the same history, the commands read that one, as 0.4.0 did and as a resume with
those directories does. They name both steps. The directories' own commit is read only if the URL has another run or none,
and the command then says so too.

**Test.** `test_earlier_state_directories_give_the_latest_commit` and `test_state_directories_ignore_another_run_at_their_url`
in `tests/checkpoint/test_verification.py`.

**Notes.** The first fix kept the directories' commit and logged a warning, because they cannot be told from a backup. So a
script of 0.4.0 published an older model with status 0. But with `commit.url` they are no backup: they may omit files, and the
manual says to copy the URL. A copy of the URL still gives only its own commit.

<a id="full-disk-hides-commit-url-from-export"></a>

## A full state disk hid `commit.url` from `export`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The coordinator's disk was full at the last commit. `verify` and `export` of all state directories called it lost.

**Cause.** A full disk omits the cached manifest, which was the only record of the URL.

**Fix and test.** Those of [the missing directory](#state-directories-do-not-reach-commit-url).

<a id="rollback-publishes-incomplete-export"></a>

## A rollback published an export that failed `verify`

**Found by** an independent model-run test of the exports.

**Symptom.** It exited with 0 despite a corrupt dense file or a missing state file.

**Cause.** It verified only the weights.

**Fix.** It runs the checks of `verify`. It now also reads the optimizer state, up to three times the bytes
with Adam.

**Test.** `test_rollback_verifies_every_file` in `tests/export/test_output_changes.py`.

<a id="serving-index-corruption-accepted"></a>

## A corrupt `serving.json` was accepted

**Found by** an independent model-run test of models and scoring.

**Symptom.** Single flipped bits in the index were loaded, and changed the scores.

**Cause.** It held the checksums of the other files, but had none itself.

**Fix.** It has `index_checksum`, over its other keys in a canonical encoding.

**Test.** `test_no_flipped_bit_changes_an_accepted_index` in `tests/export/test_serving_purity.py`. The
test that edits an index into the first format now also removes the new key.

**Notes.** The format's name is unchanged, so running servers of 0.4.0 accept new updates. A flipped bit
in the key's own name turns the check off, and leaves the other keys intact.

<a id="state-directories-do-not-reach-commit-url"></a>

## Readers of state directories called a commit at `commit.url` lost

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `inspect`, `verify` and `export` of three of four state directories exited with 1, "cannot be restored", although
the URL was intact.

**Cause.** Only the manifest named the URL, and only the coordinator caches the manifest.

**Fix.** The head, which every host stores, has `commit_url`, without credentials as in the manifest.

**Cost.** One more field in the head. A head of 0.4.0 still needs the cached manifest. Without it, the command exits with 2 and
asks for the URL.

**Test.** `tests/checkpoint/test_uncached_manifest.py`.

<a id="state-directories-without-manifest-report-lost-commit"></a>

## Without the coordinator's state directory, a commit at `commit.url` seemed lost

**Found by** an independent model-run check of a record of requests under faults.

**Symptom.** `inspect`, `verify` and `export` of all state directories but the coordinator's exited with 1.

**Cause, fix and test.** Those of [the same find by another test](#state-directories-do-not-reach-commit-url).

<a id="verified-state-backup-cannot-resume"></a>

## `verify` passed a copy that `train` could not resume

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A commit fell between the copy of the hosts' files and that of `metadata.sqlite`. `verify`
exited with 0, and `train` with 1.

**Cause.** `train` resumes from the later of the two heads, and `verify` did not read the database.

**Fix.** `verify` reads a temporary copy of the database. If its head is later and cannot be restored
from the directory, it fails and names the remedy.

**Test.** `tests/cluster/test_state_backups.py`, which also applies the remedy.

**Notes.** Letting `train` fall back to the hosts' head was rejected: it cannot tell such a copy from
lost files, and must never resume from an older commit by itself. A later head alone is no error, since
a crash after the commit point leaves one with all of its files.

<a id="verify-ignores-head-files"></a>

## `verify` ignored head files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With one flipped bit in the only head at `commit.url`, `verify` of the state directory
exited with 0. After the loss of the hosts, nothing could resume.

**Cause.** Only the manifest and the segments were listed. The reader skips a corrupt head if another
store has an intact one.

**Fix.** Every copy of the commit's head is verified, and `commit.url` must have one.

**Test.** `test_damaged_head_is_a_problem` in `tests/checkpoint/test_verification.py`.

**Notes.** A host without the head is no problem: it may be a spare, or have left before the commit.

<a id="verify-passes-backup-without-manifest"></a>

## `verify` passed a backup without a manifest, and `export` wrote the running job's model

An independent model-run test of the core found it. [The same bug](#verify-passes-incomplete-backup-named-commits) has the
cause, the fix and the test.

<a id="verify-passes-copy-without-one-head"></a>

## `verify` passed a copy of `commit.url` that lacked one job's head

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 0 from `verify` and `export` without `--job-id`. They read the earlier of two jobs.
- **Cause.** Only intact heads counted as jobs.
- **Fix.** `find_latest_commit` also counts each job whose other files prove a commit, as `train` does, and requires `--job-id`.
- **Test.** `test_job_without_a_head_still_requires_a_job_id`.

<a id="verify-passes-incomplete-backup-named-commits"></a>

## `verify` passed a backup without a manifest if its directory was named `commits`

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 0 for a copy of `commit.url` that had only a head. `verify` and `export` read the original.
- **Cause.** A regression of [the URL in the head](#state-directories-without-manifest-report-lost-commit): a location named
  `commits` counted as a state directory, unless it had the URL's piece of the manifest.
- **Fix.** Without a readable manifest, `find_commit_url` follows the head's URL only if `identity.json` is beside a location.
- **Test.** `test_copy_named_like_a_state_directory_is_read_alone`. The fixture of `test_uncached_manifest.py` gained the identity
  file that every real state directory has.
- **Rejected.** Fence and `location-` files identify a copy of the URL, but an incomplete copy can lack them too.

<a id="verify-passes-incomplete-backup"></a>

## `verify` passed a backup that could not be restored

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A copy of `commit.url` without its segments was called intact. After the job had advanced,
`export` of the copy wrote the live job's model.

**Cause.** `open_commit` added the manifest's URL whenever a piece was missing, and then selected the
latest head again.

**Fix.** The head comes only from the given locations. The URL is added only for state directories,
which cache its files, and `verify` prints what it has read.

**Test.** The two tests of backups in `tests/checkpoint/test_verification.py`.

**Notes.** A directory's name does not tell a state directory from a copy of a URL, which may also be
called `commits`. The manifest's piece does: only the URL and its copies have the last one.

<a id="verify-reports-missing-head-of-running-job"></a>

## `verify` reported a missing head in a healthy job

**Found by** an independent model-run test of the changes to commits.

**Symptom.** `verify` of the state directory of a running job with `commit.url` sometimes exited with 1.

**Cause.** The new check of head files required the hosts' latest head at the URL, which gets it last.

**Fix.** The head may be absent while the URL still has the previous one: that commit is not yet
reported.

**Test.** `test_head_that_has_not_yet_reached_the_url_is_no_problem` in
`tests/checkpoint/test_verification.py`.

<a id="verify-without-pin-reports-lost-commit"></a>

## `verify` without write access reported lost files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On a read-only mount of a running job, `verify` exited with 1 because the job had deleted
the files of the commit meanwhile.

**Cause.** The failure to create a pin was suppressed.

**Fix.** Where a pin fails, the reader opens all commit files of the directory first, and reads through
those descriptors. If files of an unpinned location disappear all the same, as on S3 or NFS, the command
exits with 75 and names the pin.

**Test.** The last two tests in `tests/checkpoint/test_verification.py`.

**Notes.** Retrying was the first idea. It never ends if a verification takes longer than the commit
interval. The deleted files take disk space until the reader exits, as they do with a pin.
