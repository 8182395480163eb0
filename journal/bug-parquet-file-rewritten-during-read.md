# A Parquet file that was rewritten during a read was trained on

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
