# A text file named like a marker was skipped

**Found by** an independent model-run test of the exports.

**Symptom.** Of `clicks.de`, `clicks.fr` and `clicks.md`, the last was left out without a message.

**Cause.** A small file with a known name was skipped unless it was Parquet.

**Fix.** It is also kept if a line has one field per column and a valid label. Then it is read, or
refused by name if the job's format is Parquet.

**Test.** The two tests of text samples with the name of a sidecar in
`tests/data/test_file_selection.py`.

**Notes.** Each such file is now read during the search, up to 1 MiB. Before, at most 4 bytes were.
