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
| The digest (rollbacks up to 0.4.1) | Known only after training. It differs between two attempts under a deadline, and is equal after a correction of the scoring code. Five kinds of marker patched that |
| Settings, code, file contents and an optional name (chosen) | `reference` reads its input once more for the checksums |

0.4.1 accepted repeated files, because windows repeat them every night, and inferred from patterns, paths and the previous
night's overlap whether a job was a retry. That cannot work: a window's retry with a late file has exactly the inputs of its next
night, and a retry from its own result those of a second stage. Three kinds of retry trained twice, and a valid growing window was refused.
Now repetition is declared, and needs a name that its retry repeats. `decide_start` is the whole rule.

| Variation | Outcome |
|---|---|
| An equal key alone means "already done" | A fixed job that fine-tunes or promotes each night's base model would publish once, and then exit with 0 forever. So a result also includes the warm start's digest, unless the warm start descends from that result |
| A rollback holds only for the same warm start | After the next night, the retry of a bad night would publish the bad data. It holds for any warm start and any code |
| Jobs without steps follow the same table | A return to earlier code would publish nothing, with status 0. They match only the published export |
| Counting only the files that a shortened run has read | Depends on the shuffle window. All listed files count, which can only refuse too much |
| Hashing every setting | Each new setting would change all keys. Settings added after 0.4.1 count only if they differ from their default |

Digests change in 0.5.0, so an old marker would match no retry. The keys of the exports that an old output still stores are
therefore derived when it is read. An ancestor of 0.4.0 has no ID, but its hash and its parent's digest give its result key.
Matching every withdrawal of its digest instead would also withhold the descendants of the restored model.

## One identity and one outcome

In 0.5.0, five places inferred which run had made a model, from a digest, a step count or a hash of files, and
[each was wrong somewhere](../bugs/inferred-run-identity.md). A run now has a `RunIdentity`: its keys and its name. The output's log and
markers record both, and so does the outcome in the metadata store. `find_run_outcome` compares them for the start, the publication, a
rerun after the deadline, a late agent and the choice of a commit at `commit.url`.

| Variation | Outcome |
|---|---|
| An equal name alone means "already done", with status 0 | A name that stays in the job file would skip every night silently. So a name only refuses, and status 0 still needs an equal key |
| A name may publish only once | A cold start with late rows or a corrected setting could not replace its own result, which harms nothing. It is refused only after another name has replaced it |
| Record the end of a run at `commit.url` | A second write after the publication, and a crash between them. A named run asks the output instead. An unnamed one has ended with its `end_reason` or its deadline, because its retry cannot be told from the next night |
| A retry that gains a name is a new run | It published a withdrawn model again, and the upgrade to 0.5.1 advises names. Its command equals that of a deliberate repetition, so one of them needs a further declaration. The deliberate one now sets `data.allow_repeated_files`, which no unnamed run can have had |
| After the swap, check a warm start in another location again, and roll back the own export if that was withdrawn | Its marker would refuse the job for every later warm start. So the job [undoes its swap](../bugs/rollback-missed-by-a-publication.md) without a record |

## Identifying files

The listing already hashes each Parquet file's footer and the columns that the job reads, divided among all hosts.

| Rule | Additional reads | Outcome |
|---|---|---|
| A hash of all bytes | All unused columns, every night. For a 399 MB file of which 30 of 100 columns are used, 3.3 times the bytes, and 55 ms instead of 17 ms from the page cache | Exact, but terabytes more from S3 |
| Size and footer | None | Refuses every night of uncompressed files with a fixed row count and equal statistics |
| The hash of the used columns | None | Misses every repeated file when a feature is added |
| Both hashes (chosen) | None with unchanged columns. Otherwise the ancestor's columns of each file with a known footer, up to the first true match | Exact. On one host, so it ends after 4 GiB and refuses |

The two hashes are those that 0.4.1 stored, so its exports need no conversion. For 100,000 files on one core of an AMD EPYC
(CPU time, three runs):

| Work | After 1 night | After 41 nights, the limit |
|---|---|---|
| Hashes and run key | 0.17 to 0.24 s | The same |
| Lineage file | 1.6 MB | 66 MB |
| Reading it and comparing | 0.03 s | 0.39 to 0.43 s |
| Encoding the next one | Under 0.01 s | 0.15 to 0.16 s |

Without a limit, a year of such nights would take 584 MB of the coordinator's memory beside full shards. The list does not fit
in every manifest either. A commit has its first 256 KiB, so most jobs need no warm start at their end. Larger lists are read from
it again, which loses the older files, with a warning, if it has been deleted.

## Rewritten files

Compaction changes every hash of a file, so a retry of a night on compacted files trained its rows twice, and published the model.

| Option | Verdict |
|---|---|
| A sum of the hashes of all samples | Exact, but one late row, another holdout or a deadline changes it. It also hashes each of 2.4 million bags per `marketplace` step |
| The overlap of MinHash sketches of samples | Two independent nights of a job with few distinct samples overlap completely |
| That overlap against the duplicates within each input | Would find an overlap of a few percent, but refuses a log that is deduplicated per day, where some samples recur |
| A MinHash sketch whose registers also count their sample (chosen) | A sample of one input has the same count in an independent one with a probability of at most 1/e, the maximum of a Poisson distribution, for any frequency and input size. In a retry, nearly all have |

Only the last was built. The model is withheld if over half of the sampled registers match, and the binomial tail at 1/e is
below 1e-8. That needs 19 of the 512 registers, which limits the ratio of the input sizes to about 25. Equal sketches count at any size.

A hash of the labels, 16 dense features and the last ID of 16 sparse features selects the samples. Only a selected one is hashed
in full. Comparing the selected columns alone would refuse a log with one row per user and day, if they are all attributes of the user.

The samples are known only after training, so the model is withheld instead of the job refused, and its commit is kept.
For 256 steps of `marketplace` on a busy AMD EPYC, counting rose from 1.9 to between 2.55 and 2.8 ms per step, of about 270. Most of that
should be the first steps, in which nearly every register changes: 32 steps took 3.2 to 4.7 ms instead of 2.3 while every sample that
lowered a register was hashed in full. Now only the lowest one of each call is.
Each run adds 2 KiB to the lineage, so a commit now has room for about 100 ancestors.

Two cases are limits of this sketch.

| Case | Option | Outcome |
|---|---|---|
| One input has over 25 times the samples of the other | More registers | Finding `m` samples among `n` needs a record that grows with `n / m`, so any size only moves the limit. Each host also sends its registers with its first commit: 4,096 would be 64 MB from 1,000 hosts |
| | Every sample whose selection hash is below a threshold (chosen) | The listing gives the row count, and so a threshold for 16,384 samples, or for one in 32. All hosts together send each once. The smaller input's registers are looked up in it, with the same test. That needs 19 of them: a ratio of 860 on average, and of 500 in 99% of the cases |
| | Refuse a job that cannot be compared, unless it has a `run_name` | It refuses the first ordinary night after a first run of a month |
| The job reads other columns | A second sketch of the ancestor's columns, during training | Doubles the decoding and the hashing for each distinct set of columns in the lineage |
| | A sketch of each column | A key's count in a month differs from that in a day, so it finds only inputs of equal extent. It also refuses a log with one row per user and day |
| | One host decodes the warm start's columns before training (chosen) | We had thought that this works only for added columns, but rewritten files keep those that the job no longer reads. A random 1/25 of the input suffices, so 2^30 cells cover inputs of about 2^35. Only the warm start's job is stored, so an older ancestor with a third set of columns is missed |

A ratio of 2,000 has a strict expected-failure test. The subset adds 131 KB to a manifest of `marketplace`. With 560,000 samples, the worst case, counting took 4.1 to 6.1 ms per step instead of
2.9 to 3.6 on a busy machine. That is a fixed 0.3 s per run, so a larger input hardly notices it. A lineage file keeps the subsets of 100 runs, at 64 KiB each.
Three would fill a commit's room for ancestors, so commits omit them, and the publication reads them from the warm start. If that is gone, the sketches alone decide.

`validate` used to accept a warm start that `train` refused, because it had its own subset of the checks. `validate --full` now
calls `check_new_run`, the part of a run's start that writes nothing. Without `--full` it says that it has not compared the files:
the run key needs a checksum of every column that the job reads, which on one machine takes as long as reading the input.

## Ancestors

The commit of step 0 stores the digests and keys of the warm start and its ancestors, so the check needs no
access to the warm start later. It runs before the parts are written, and again on the state that the
swap replaces.

A withdrawn ancestor does not count if the published model has it too. Otherwise one
forced `shardembed export` of a descendant would block every later night. A commit of 0.3.0 has no
ancestors, so they are looked up at its resume, if the warm start's location still has that export.

Export IDs do not suffice as the identity of an ancestor: a failover exports one result twice, and a job
may have started from the first copy.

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
or was deleted. Earlier releases would drop the run keys, so each change raises the index version to one that they refuse.

Costs: on S3, three more requests at the start of each agent, and several more reads of `model.json` for each
publication. The index grows with each of the last 400 results and ancestors.

Two models with equal weights shared a marker, so `rollback --to` one of them restored both. Each withdrawn
model now has a marker of its own too.

A store without conditions stays refused, although 0.4.0 could publish to it. Readers need the fixed name `model.json`,
and an unconditional request for it takes effect whenever it arrives. A writer that is paused after its last check, or
whose request is delayed, therefore overwrites any later model, and the others cannot tell it from a dead one. The
protocol of a directory would narrow this to [a stalled copy](../bugs/non-atomic-output-state.md#stalled-index-copy-names-deleted-parts), but not end it.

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
export has the same one.

## The order of jobs

0.4.1 ordered jobs by their start times, raised above those of the models that they had seen. The later of two overlapping
nights then replaced the earlier one, and silently dropped its day. Now a run records the export that it expects to replace.

A warm start records it at its beginning. A cold start records it at its last step, because a weekly retraining overlaps the
nightly jobs. That read has a timeout of 3 s, since an outage of the output must not delay the last commit, and the value from the
beginning stays if it fails. A finished job that is given another output replaces nothing there: no record shows which is newer.

With only that export accepted, the rollback of an unrelated model withheld a valid cold start. The order of the publication log
cannot show which exports are older, since `shardembed export` moves an old result to its front. So the run also records their IDs.

A pipeline may train a base model and a second stage in one output. The rerun of its base stage then trains nothing, and a changed
second stage is refused for its files. Such a pipeline needs `rollback --to` the base model, or an output for each stage.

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

## Details of the implementation in 0.5.0

### Replacing an export

1. The files of abandoned attempts are deleted. Each host then writes its parts under names that are
   unique to the attempt, calls fsync, and reads them back to verify the checksums.
2. One host checks that the slices cover every table exactly once and that every file exists with
   its size. It reads `model.json`, checks that the model may replace it,
   and replaces it only if it is still unchanged. Otherwise it checks again.
3. It keeps the latest `export.keep_count` exports, by default 3, and deletes older and withdrawn
   ones. Other files are left alone. Exporting the same model again evicts no other export, and
   `shardembed export` never lowers the output's count.

Jobs, `export` and `rollback` may change one output at the same time. After a crash or power loss at any
point, it holds the old export or the new one. It needs room for `keep_count` exports, and one for each
attempt. A host for which the output is full is left out. If it is full for all, the run ends with exit status 75, at the wait
timeout unless no host can be omitted. The same command then repeats the export.
A model that is already loaded keeps working after its files are deleted.

An attempt is abandoned if a later generation of its job exports, if its process on the same machine has
exited, or if it has written nothing for 10 minutes by the clock of the storage. If it still runs, it fails.

Two exports are the same model if they have the same digest, code, constants and settings, apart from those
that act only through the weights, such as `[optimizer]`.

| Output | How `model.json` is replaced |
|---|---|
| A directory, or a URL other than `s3://` | By a rename, which must be atomic. No lock is used |
| `s3://` | By `PutObject` with `If-Match` or `If-None-Match`. A store that ignores or rejects them is refused with status 2 before training. The parts of an attempt that got no reply stay for two more changes of `model.json` |

On S3, durability is that of a completed upload. A lifecycle rule for incomplete multipart uploads removes
what a killed host or an outage leaves behind.

### Which model is published

Rollbacks of releases before 0.5.0 still withhold descendants. They refuse a retry if the withdrawn export was still stored at the
upgrade, and is of 0.4.0 or later. Until the next publication, such an output requires `training.run_name` with `stop_at_deadline`.

`python -m benchmarks.micro.export_paths DIR --rows 12000000 --samples 655360` reports the time and
memory of writing, verifying, loading and scoring an export of the `marketplace` workload.
