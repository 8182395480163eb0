# A new `commit.url` was assumed to have the commit

**Common cause.** The setting counted as proof that the files were at the URL. After a change of the URL, some were
still on disks or at the earlier one.

**Current rule.** A URL gets a head only after all of its files, and a generation at another URL begins with a commit.
See [location-ids.md](../design/location-ids.md) for how hosts recognize the URL.

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="deadline-rerun-leaves-url-empty"></a>

## A rerun after the deadline left a new `commit.url` empty

**Found by** a model's reading of [the same fault of finished jobs](#new-commit-url-gets-only-the-head),
and then reproduced with `train`.

**Symptom.** The rerun exited with 0, and `verify` found no commit at the URL.

**Cause.** The generation returned the published result before it restored anything.

**Fix.** If the URL lacks the head or one of its files, the generation first restores the head and commits it
again, without a step. The result and the output are unchanged.

**Test.** `tests/cluster/test_deadline_rerun.py`.

**Notes.** Cost: such a rerun needs the memory for the model, and writes it once. `Train` has a new field. A
`stop` during the first restore with a new URL was tried too, and did fill it.

<a id="head-without-files-after-enabling-commit-url"></a>

## A head was written to a new `commit.url` before its files

Found by an independent model-run test of the commits.

**Symptom.** A resumed job logged its old commit with the URL set. After the loss of its machine, neither it nor any
other `train` job could start at that URL.

**Cause.** Each generation copied the restored head to the URL, wherever its files were. `train` reads the manifest
of every job's head there to choose its ID.

**Fix.** `_complete_head` writes a head to the URL only if all of its files are there. Until then the head is not
reported, and nothing at the URL is deleted: the same mistake let a job that returned to an earlier URL delete the
last complete commit there. `train` ignores a head of an earlier release whose job has no other file at the URL.

**Tests.** `test_new_url_gets_no_head_before_its_files`,
`test_earlier_commit_at_the_url_stays_until_a_complete_one_replaces_it`,
`test_head_without_files_of_an_earlier_release_blocks_no_job`.

<a id="new-commit-url-gets-only-the-head"></a>

## A finished job stored only its head at a new `commit.url`

Found by an independent model-run test of the operator's tools.

**Symptom.** The rerun exited 0, and the URL could not restore the commit.

**Cause.** A generation with an unchanged plan left the repair to the commit after its next steps. A finished job
has none.

**Fix.** A generation without steps left begins with a commit unless its head has full redundancy. The head itself
is covered by [the next entry](#head-without-files-after-enabling-commit-url).

**Cost.** Such a rerun writes the whole model once.

**Test.** `test_finished_job_stores_its_whole_commit_at_a_new_url`.

<a id="new-commit-url-needs-replaced-host"></a>

## The members' disks did not suffice for a move to another `commit.url`

**Found by** an independent model-run test of the core under faults. One of four hosts left, and the others made
further commits. After `stop` and a resume with a new URL, the commit could not be restored from all members' disks.
0.4.0 does the same.

**Cause.** With `commit.url`, a segment without a copy on a disk was not degraded. The rows that the former member
had written, and that no step had changed since, stayed only at the old URL. So did those whose copy a full disk omitted.

**Fix** (`select_uncached_segments`). Each view names the segments that no member has. A member rewrites its rows of
them in its next commit, if its disk has space for twice their size. They are not degraded, so no commit is started for
them and no head waits for them. A rewrite that leaves no copy either is not repeated in that generation. If a commit
cannot be restored, the message names the URL at which it was written.

**Rejected.** Reading the old URL, which the manifest has only without credentials, and which may be gone.

**Cost.** The first commit after the loss of a host uploads that host's rows again. After a start on empty disks it
uploads the whole model. `HostView` has a new field.

**Tests.** `tests/checkpoint/test_url_changes.py`.

<a id="verify-reads-previous-commit-url"></a>

## `verify` read the previous `commit.url` of a finished job

- **Found by** an independent model-run test of the operator's tools.
- **Showed as** status 0 for a state directory whose new URL lacked a segment, and status 1 once only the old URL was deleted.
- **Cause.** Readers use the URL in the latest commit. A rerun whose files had been copied to the new URL made no commit.
- **Fix.** A generation whose URL differs from the manifest's begins with a commit.
- **Test.** `test_verify_reads_the_url_to_which_a_finished_job_was_copied`.
- **Cost.** One commit without changed rows, also after a change to a coordinator that mounts the URL at another path.
