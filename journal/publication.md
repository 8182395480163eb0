# Provenance, history and deadlines

In 0.3.0 an export did not know where it came from. A retry with an empty state directory took the
night's own result as its warm start, trained the day twice, and evicted yesterday's export. A job that
had started from a model since rolled back published that model's rows again.

## Recognizing a retry

| Key | Outcome |
|---|---|
| The job ID | `train` always uses `local`, and schedulers give a retry a new ID |
| The listing's fingerprint | Has file names, so a retry on a copy differs. In `reference` it has only the footers, and two uncompressed files with reordered rows have equal footers: a new day would be skipped |
| The model fingerprint | Depends on the CPU type, which a retry may change |
| Settings, source hashes and file contents (chosen) | `reference` now reads its input once more for the checksums |

The hash includes whether the job has a warm start. Otherwise a second stage on the same files, which
many tests and fine-tuning pipelines use, would count as finished. For the same reason a match counts
only if the export is in the job's output, or replaced its own warm start. Refusing any file that an
ancestor has trained on was rejected, because sliding windows do that every night.

A retry with another learning rate is a new job: it cannot be told from a second stage. One with
[a late file](bug-retry-with-late-file-trains-twice.md) is refused. A job without steps is a retry only of
the published export; matching older ancestors made a return to earlier code publish nothing.

## Ancestors

The commit of step 0 stores the digests of the warm start and its ancestors, so the check needs no
access to the warm start later. It runs before the parts are written, and again on the state that the
swap replaces.

The search for a withdrawn ancestor ends at the first one that the published model shares. Otherwise one
forced `shardembed export` of a descendant would block every later night. A commit of 0.3.0 has no
ancestors, so they are looked up at its resume, if the warm start's location still has that export.

## The history in 0.4.0

Since 0.4.1 the first option is in use: see [compare-and-swap](#compare-and-swap).

| Option | Outcome |
|---|---|
| A list of the kept exports in `model.json` | A rollback would have to re-encode an index, possibly of another release |
| A separate list | Two renames, and a crash between them |
| Following the existing `index.previous` links (chosen) | A rollback publishes stored bytes and changes no link. Directories of 0.3.0 are a history of two |

A rollback of 0.3.0 linked two exports to each other, so the walk stops at a repeated ID. A withdrawn
export in the middle of the chain loses its weights at the next export, but keeps its link.

Markers are named after the digest, because a rerun gives the same model another export ID. That fails for
a job with `max_steps = 0` and new code, whose digest is its predecessor's: the marker would withdraw
both. Such a model gets a marker for its digest and definition.

Three exports are kept, so that two bad nights leave a good one. Deleting the oldest before writing would
keep the peak at 0.3.0's three copies, but a failing export would then cost a good one.

## Compare-and-swap

0.4.0 replaced `model.json` blindly, and spread the output's state over links and markers. Tests found 17
races and faults in that. Now `model.json` holds the whole state, and is replaced only if it is unchanged.

| Question | Options | Choice |
|---|---|---|
| A directory | `flock` blocks behind a paused process, and is local to one machine on some shared file systems | Each writer writes a pending file, deletes those of the others, compares and renames. Two writers can defeat each other, so they retry after a random delay, 20 times |
| S3 | The API reference gives 412 for a false condition, and 409 for a concurrent write. On SeaweedFS 4.18, exactly one of 8 concurrent `If-Match` writes won in each of 60 rounds. Amazon S3 itself was not tested | `PutObject` with `If-Match`, or `If-None-Match` for the first export |
| An S3-compatible store without conditions | Comparing first leaves the races of delayed and repeated requests | Refused before training, by a probe |
| Other URL schemes | Arrow has no conditional write | The protocol of a directory. It is only as atomic as their rename, and untested |
| Recurring content | A rollback published stored bytes, so an old ETag could become valid again | Each version has a random change ID. The last 32 also tell a writer whether its lost request was applied |

A rollback now rewrites one key of the index as plain JSON, so indexes of earlier releases stay as they are.
The `index.previous` files and markers are still written. They give the state if `model.json` has no record,
or was deleted. A job of 0.4.0 that writes to the same output compares nothing, and deletes running attempts.

Costs: on S3, three more requests at the start of each agent, and several more reads of `model.json` for each
publication. The index grows by about 60 bytes for each of the last 400 results, and 11 for each training file.

Two models with equal weights shared a marker, so `rollback --to` one of them restored both. Each withdrawn
model now has a marker of its own too.

A store without conditions stays refused, although 0.4.0 could publish to it. Readers need the fixed name `model.json`,
and an unconditional request for it takes effect whenever it arrives. A writer that is paused after its last check, or
whose request is delayed, therefore overwrites any later model, and the others cannot tell it from a dead one. The
protocol of a directory would narrow this to [a stalled copy](bug-stalled-index-copy-names-deleted-parts.md), but not end it.

## Abandoned attempts

Safety never depends on knowing whether an attempt is alive: the tombstones make a deleted attempt fail. But
deleting every other attempt let two jobs starve each other. Letting only newer jobs delete still fails a
running older one. A timeout alone keeps a killed attempt's space from the immediate retry. So an empty file
names the owner, which needs no space on a full disk, and three rules end an attempt: a later generation of
its job, an exited process on the same machine, and 10 minutes without a write by the storage's own clock.
An attempt that is killed on another machine therefore holds its space for those 10 minutes.

A completion of a multipart upload whose reply is lost is repeated by the client. SeaweedFS accepts that. For
a store that answers NoSuchUpload, a token in the object's metadata tells whether the first one was applied.

## Identity

A model is its digest and a hash of its code, constants, dense layout and all settings but a list of those
that act only through the weights. Taking one model for two costs a kept export's slot, and the opposite
deletes a good export, so the hash errs towards difference. It includes the probes of a user's model, which can
differ between CPU types. A withdrawn model is therefore also marked by its digest alone, unless a remaining
export has the same one. Only in that case can a rerun on other CPUs publish it again.

## The order of jobs

Two jobs that start from the same export can be ordered only by clocks, unless each writes to the output at its
start. All others are ordered by what they saw: a job's order is its start time, raised above that of its warm
start and of the output's model. A plain counter was rejected, because a job that starts without an output
would sort before all others. The output also records its last 400 results, so a rerun needs no clock.

Jobs without a warm start are not withheld for starting earlier, because a weekly retraining overlaps the
nightly jobs. A job that is given more steps or another deadline after a rollback publishes its new result.

A pipeline may train a base model and a second stage in one output. The rerun of its base stage has the same inputs as the
retry of an earlier night, so it is not published, and says so. A changed second stage then starts from the old second
stage. Such a pipeline needs `rollback --to` the base model, or an output for each stage.

## A full output

A host deletes its own parts after a write error. Deleting the whole attempt's files was rejected: the
other hosts would report missing files first, and hide the cause. Their parts, and those of killed hosts,
are deleted before the next attempt, if they are [abandoned](#abandoned-attempts). That step deletes nothing if `model.json`
is damaged. No retry within the run can then free more, so it ends at once with status 75.

## Deadlines

Commits store the deadline's text and time, and a resume with the same text uses that time. A new job
after its deadline is refused. That alone leaves the same fault in two other forms: a start a few seconds
before the deadline, and a resume after it. So a model that did not begin as the published one, and that
has less than half of its steps, must match the published metrics. Jobs that use the deadline as a time
budget never reach half, so a predecessor that its deadline stopped sets the expected sample count.

Gating every cold start was rejected: replacing a model by a new one is a documented use.

## Evaluation files in training

Leaving them out would silently change the digest of an existing job file, so a new job is refused and a
resumed one continues. Comparing paths misses links and copies, and comparing footers has false matches.
The check compares contents, and `validate` reads only the files whose footers match.
