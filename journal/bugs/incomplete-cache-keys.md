# Cached results outlived their inputs

**Common cause.** A decoding plan, listing entry, token, client or compiled kernel was reused under a key that omitted
something on which it depends, or was validated only once.

**Current rule.** Each key covers all inputs of its value, and input files are validated during each read. No common
mechanism enforces this. See [listing.md](../design/listing.md), [parquet-decoding.md](../design/parquet-decoding.md)
and [kernel-compilation.md](../design/kernel-compilation.md).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="bracketed-value-in-some-batches"></a>

## A bracketed value in only some batches crashed the decoder

**Found by** an independent model-run test of the input.

**Symptom.** `train` exited with "Resize: negative capacity", and a `predict` worker died.

**Cause.** That of [the empty bag](#printed-list-scored-as-empty-bag): offsets were read with the
wrong width.

**Fix.** The same.

**Test.** `test_bracketed_value_in_one_batch_does_not_affect_another` in
`tests/data/test_mixed_layouts.py`.

<a id="changed-file-passes-resume"></a>

## A changed Parquet file passed a resume

**Found by** an independent model-run test of the exports.

**Symptom.** A file whose used and unused list columns were in another order than in the previous file
was rewritten, and the job resumed.

**Cause.** The content checksum covered the unused column: see [the swapped
columns](#list-columns-swapped-between-files).

**Fix.** `LeafSelector` is keyed by the column paths.

**Test.** `test_content_checksum_covers_a_column_that_has_moved` in `tests/data/test_mixed_layouts.py`.

<a id="etcd-restore-with-password"></a>

## Nothing committed after an etcd with a password was restored

**Found by** an independent model-run test of the control plane.

**Symptom.** After `etcdctl snapshot restore`, the agents waited for the healthy store for good.

**Cause.** etcd's simple token contains a Raft index, and a request blocks until etcd reaches it. A
restore resets the index. The client discarded a token only after an error reply.

**Fix.** A token is also discarded when a call with it has run into read timeouts for 5 s.

**Test.** `test_token_from_before_a_restore_is_replaced` in `tests/metadata/test_etcd_changes.py`, on a
real etcd.

**Notes.** Discarding it at every timeout would bring back the storm of password hashes on an overloaded
etcd (operational-faults.md). The cost now is at most one hash per agent and 5 s, and only while calls
time out.

<a id="interrupted-compilation-loads-old-kernel"></a>

## A kill during a compilation kept the old machine code

**Found by** an independent model-run test of exports.

**Symptom.** After an upgrade in place, a process was killed during its first compilation. All later
processes gave the scores of the earlier source.

**Cause.** Numba writes the new index first, and it names the file number 1, which still held the
earlier release's code.

**Fix.** A file of machine code is named by the hash of its contents, and written before the index.
Files that the index no longer names are deleted.

**Test.** `test_kill_between_the_two_files_does_not_keep_old_code` in `tests/jit/test_cache_files.py`.

**Notes.** A cache that an earlier release left in this state is not used, because the hash of the
sources has changed.

<a id="list-columns-swapped-between-files"></a>

## List features were swapped between Parquet files

**Found by** an independent model-run test of the input.

**Symptom.** With the list columns `clicked, bought` in one file and `bought, clicked` in the next, the
second file's features were swapped. `reference` agreed, and the digest depended on the host count.

**Cause.** The page decoder and `LeafSelector` reused leaf indices if `ParquetSchema.equals`. That
compares only leaves, and every list calls its leaf `element`.

**Fix.** `ParquetLayout` holds the column paths, the Parquet schema and the Arrow schema. The page
decoder's plan is keyed by all three, and the leaf indices by the paths.

**Test.** `test_files_of_one_job_may_differ_in_layout` in `tests/data/test_mixed_layouts.py`, a seeded
property test whose expected bags are those that it wrote.

**Notes.** Each file now costs one query of its column paths. An old commit whose content checksum
covered the wrong column is refused as changed. Accepting it would need the old, order-dependent
selection, and such a job is likely to have read the wrong column.

<a id="local-path-sent-to-s3-client"></a>

## A local path was sent to an S3 client

**Found by** a run of CI.

**Symptom.** An export to a directory failed once with "Path cannot start with a separator".

**Cause.** The [client with rotated keys](s3-client-behavior.md#rotated-credentials-file-not-read) is found by the object ID of the first
client. That one was collected after it had left the cache of `connect_s3`, and a local file system got its ID.

**Fix.** The entry ends with the first client.

**Test.** `tests/data/test_s3_client_lifetime.py`.

<a id="parquet-file-rewritten-during-read"></a>

## A Parquet file that was rewritten during a read was trained on

**Found by** an independent model-run test of the input.

**Symptom.** A streamed row group of 150 MB was rewritten in place. The model had old and new rows, with
status 0.

**Cause.** The change time was compared only before an extent.

**Fix.** `read_unchanged_rows` checks after each batch, before it is used: the change time of a local
file, and the ETag of each reply on S3. After a change the batch is discarded and the checksums are
computed again. If they are equal, as after `chmod`, the read continues at the same row.

**Test.** `tests/data/test_changing_files.py`, for each reader on disk and on S3.

**Notes.** It costs one `stat` per batch. NFS caches attributes, so a write from another machine is seen
only when that cache expires.

<a id="power-loss-corrupts-kernel-cache"></a>

## A power loss left a kernel cache with which no run started

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** After a power loss soon after the first compilation, 301 cache files were empty. Every
restart exited with "the worker template process exited".

**Cause.** Numba renames its files without a sync, and lets the errors of `pickle` out. The template
took the `EOFError` for its agent's exit.

**Fix.** `jit/cache_files.py`: an unreadable index is empty, machine code is loaded only if it has the
hash in its name, and a failed write is ignored.

**Test.** `tests/jit/test_cache_files.py`.

**Notes.** Syncing each file was the alternative. It costs about 300 syncs, and does not cover a full
disk or a cache that is already damaged.

<a id="printed-list-scored-as-empty-bag"></a>

## A printed list was scored as an empty bag

**Found by** an independent model-run test of the input.

**Symptom.** After a request `[]`, a loaded model scored `['red']` as the empty bag: 0.35 instead of
0.96.

**Cause.** `split_text` returns lists with 32-bit or 64-bit offsets, depending on the values. The
decoder kept the descriptors of the first batch, and the kernel read raw memory with them.

**Fix.** The descriptors are keyed by the schema after the conversions, which is the one that the kernel
reads. `get_integer_format` raises for a type that the kernel cannot read, instead of assuming 64-bit
offsets.

**Test.** `test_requests_to_one_model_may_differ_in_layout` in `tests/data/test_mixed_layouts.py`.

**Notes.** Always returning `large_list` would have fixed only this conversion. The first version of the
test, with mixed encodings and spaces in its printed lists, passed on the old code. It now also runs
with text alone, and prints no spaces.

<a id="resume-accepts-other-s3-prefix"></a>

## A resume on another S3 prefix was accepted

**Found by** an independent model-run test of the input.

**Symptom.** Two prefixes had files of equal names, sizes and upload seconds. The job continued on the
other rows.

**Cause.** The key of the listing cache had only these three values.

**Fix.** `get_entry_key` adds the real path and the partition directories. On S3 the change time is a
hash of the time and the ETag.

**Test.** `test_rewritten_object_has_another_cache_key` in `tests/data/test_s3_input.py`, and
`test_files_in_other_directories_have_other_cache_keys` in `tests/data/test_file_selection.py`.

**Notes.** The same key shares work among hosts, so a host with another mount path now opens all files
itself. A test that compared the listing's change time with Arrow's now compares it with that of the
reader.

<a id="text-file-appended-during-run"></a>

## Rows that were appended during a run went unnoticed

**Found by** an independent model-run test of the input.

**Symptom.** A CSV file grew, and the job opened it 95 more times and exited with 0. The same command
then exited with 2.

**Cause.** Only the blocks that were read were compared with the listing.

**Fix.** `check_version` compares the size of every file at each open, and all checksums if the change
time differs.

**Test.** `test_change_of_other_rows_is_refused_at_the_next_open` in
`tests/data/test_changing_files.py`.

<a id="train-and-eval-share-listing-key"></a>

## A training file was described as an evaluation file

**Found by** an independent model-run test of the exports.

**Symptom.** `train/part-0.csv` and `eval/part-0.csv` had one size and change time, and the job ended
with "has changed".

**Cause.** That of [the other prefix](#resume-accepts-other-s3-prefix): the key had no directory.

**Fix.** The same.

**Test.** `test_files_in_other_directories_have_other_cache_keys` in
`tests/data/test_file_selection.py`.
