# The role of a file was inferred from its name

**Common cause.** Names and a few lines decided whether a directory entry was data, a sidecar, a broken mount or a
version of a table. Each correction misclassified other files.

**Current rule.** A file is skipped only if its name, size and content all indicate a sidecar, which remains a
heuristic. Ambiguous directories are refused unless `data.directory_format` declares them. See
[listing.md](../design/listing.md#table-formats-and-other-files).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="dangling-symlink-skipped"></a>

## Broken links were left out of the input

**Found by** an independent model-run test of the input.

**Symptom.** Half of the files were links into a volume that was not mounted. The job trained on the
other half and exited with 0.

**Cause.** Arrow's listing omits an entry whose target is missing.

**Fix.** Local directories are read with `os.scandir`. A broken link that a pattern matches is refused,
and so is a pipe or device.

**Test.** `test_broken_link_is_refused` and its neighbors in `tests/data/test_file_selection.py`.

**Notes.** Two more omissions are fixed: a file named `*` hid its siblings, and `**.parquet` matched
only one level. Several `base_*` or `delta_*` directories of a transactional Hive table, which can hold
the same rows, are now refused.

<a id="hive-table-with-loaded-files-read-twice"></a>

## Two versions of a Hive table were read if their files had other names

**Found by** an independent model-run review of recent changes, as a lead that a test then reproduced.

**Symptom.** `base_0000001` and `base_0000002` were both read, so overwritten rows were trained on.

**Cause.** The fix for [plain directories](#plain-base-directories-refused) relied on the names of the files. Hive's
manual describes `LOAD DATA` as a copy or move of the user's files. No Hive server was run.

**Fix.** The names of the files decide only for directories that name a day of a year. As a write ID, such a number needs a
table with two million transactions.

**Test.** `test_hive_table_with_loaded_files_is_refused` in `tests/data/test_file_selection.py`.

**Cost.** Plain directories with other seven-digit numbers are refused, which is an expected failure there.

**Notes.** No further mark can remove that cost. In Hive's `Hive.java`, `loadPartition` moves an overwriting load of an insert-only table
to `base_N`, and `copyFiles` renames the files to `000000_0` only for a full ACID table, which is ORC. That path of `loadPartition` writes
no marker file, and two overwrites leave no delta directory. Such a Parquet table therefore has the same listing as plain directories,
and only the metastore distinguishes them. Listing the directories by name in `data.train` works.

<a id="marker-like-data-file-skipped"></a>

## A text file named like a marker was skipped

**Found by** an independent model-run test of the exports.

**Symptom.** Of `clicks.de`, `clicks.fr` and `clicks.md`, the last was left out without a message.

**Cause.** A small file with a known name was skipped unless it was Parquet.

**Fix.** It is also kept if a line has one field per column and a valid label. Then it is read, or
refused by name if the job's format is Parquet.

**Test.** The two tests of text samples with the name of a sidecar in
`tests/data/test_file_selection.py`.

**Notes.** Each such file is now read during the search, up to 1 MiB. Before, at most 4 bytes were.

<a id="numeric-sidecar-read-as-samples"></a>

## A `stats.json` or a query with a line of numbers was read as samples

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With `column_names`, such a file beside the input was read. 0.4.0 skipped it.

**Cause.** One line with a field per column and a valid label made a file
[input](#marker-like-data-file-skipped).

**Fix.** A JSON document is never input. Without a header as evidence, half of the lines must be samples.

**Test.** `test_sidecar_with_lines_of_numbers_is_skipped` in `tests/data/test_file_selection.py`.

<a id="partition-column-of-headerless-text"></a>

## Partition columns were refused for text without a header

**Found by** an independent model-run test of the input.

**Symptom.** A partitioned Hive text table gave "The column 'item' is not in data.column_names".

**Cause.** The job file's validation required every column, without knowing the paths.

**Fix.** The listing makes that check for each text file, after it has found the partition values.

**Test.** `test_partition_column_of_text_without_a_header` in `tests/data/test_file_selection.py`.

**Notes.** The loader's test of a misspelled name moved there too, as
`test_column_that_is_not_in_column_names_is_refused`.

<a id="plain-base-directories-refused"></a>

## Plain directories were taken for a Hive table

**Found by** an independent model-run review of the changes to input, as a lead that a test then reproduced.

**Symptom.** `base_2024001` beside `base_2024002` was refused. 0.4.0 read them.

**Cause.** Only the names of the directories were examined.

**Fix.** Directories that name a day of a year count as a table only beside another directory of Hive, or with a file that
is named as Hive or Impala name theirs. [Other numbers always count](#hive-table-with-loaded-files-read-twice).

**Test.** `test_base_directories_are_a_table_only_with_a_sign_of_hive` in `tests/data/test_file_selection.py`.

<a id="ready-file-with-list-separator-skipped"></a>

## A `.ready` file with the list separator 0x1D was skipped

**Found by** an independent model-run review of the fixes.

**Symptom.** A job without a header trained on 70,000 of 90,000 samples, with status 0.

**Cause.** `str.splitlines` also splits at 0x0B, 0x0C, 0x1C to 0x1E, U+0085, U+2028 and U+2029. The fragments
counted as lines that are no samples, so fewer than [half of the lines](#numeric-sidecar-read-as-samples)
were samples.

**Fix.** Only CR and LF end a line, as in the reader. No other code splits input with `splitlines`.

**Test.** `test_only_newlines_end_the_samples_of_a_file_named_like_a_sidecar` in
`tests/data/test_file_selection.py`.

<a id="schema-file-read-as-samples"></a>

## A schema file was read as samples

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** A `schema.txt` with one column per line beside Parquet files ended the job. So did `1024,8192` in
a `.metadata` file beside text without a header. 0.4.0 skipped both.

**Cause.** In the unreleased [test for samples](#marker-like-data-file-skipped), any line counted if the
first had no label column, and any number was a label.

**Fix.** A file whose lines begin with the job's column names is a schema. Without a header, a label must be
in the job's range.

**Test.** `test_schema_with_one_column_per_line_is_skipped` and the two tests after it in
`tests/data/test_file_selection.py`.

**Notes.** With `model.loss`, any number is a label, so such a `.metadata` file cannot be told from a sample
and is read.

<a id="sidecar-read-as-unlabeled-samples"></a>

## Sidecars were read as samples in input without a header and a label

**Found by** an independent model-run test of the clients. No release had this.

**Symptom.** `predict` scored a `day.done` with a date and a row count, and refused a directory because of its `README.md`.

**Cause.** Without a label column, any one line with the right field count made such a file input.

**Fix.** Half of the lines must fit, as with a label, and a single line counts as a marker.

**Test.** `test_sidecars_of_input_without_header_and_label` in `tests/data/test_file_selection.py`.

**Cost.** One unlabeled sample in a file that is named like a marker is skipped, as in 0.4.0. A marker with several
lines of the right field count is still read.

<a id="unmatched-broken-link-refuses-job"></a>

## A broken link to a log refused `logs/**/*.parquet`

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** `job.log`, a link to a rotated file, ended the job with status 2. 0.4.0 ignored it.

**Cause.** The unreleased refusal covers each broken link that a wildcard would search as a directory.

**Fix.** A link that is named like a log, lock or note is not taken for a directory.

**Test.** `test_broken_link_to_a_log_is_not_taken_for_a_directory` and the test after it in
`tests/data/test_file_selection.py`.

**Notes.** Ignoring every extension was rejected: `example.com` can be an unmounted directory of samples. Such
links are still refused.
