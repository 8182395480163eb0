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

Known gap: a retry with one late file, or with another learning rate, is a new job.

## Ancestors

The commit of step 0 stores the digests of the warm start and its ancestors, so the check needs no
access to the warm start later. It runs before the parts are written and again just before the rename,
because a large export takes minutes. A rollback between that check and the rename is not seen.

The search for a withdrawn ancestor ends at the first one that the published model shares. Otherwise one
forced `shardembed export` of a descendant would block every later night. A commit of 0.3.0 has no
ancestors, so a job that is upgraded in the middle of a night is not checked.

## The history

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

## A full output

A host deletes its own parts after a write error. Deleting the whole attempt's files was rejected: the
other hosts would report missing files first, and hide the cause. Their parts, and those of killed hosts,
are deleted before the next attempt, by the tombstone protocol. That step deletes nothing if `model.json`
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
