# Paths were compared and joined as strings

**Common cause.** String operations ignored symbolic links, mount names, wildcards, encodings and the query of a URL.

**Current rule.** Links are resolved before a comparison, and files are identified relative to their pattern. See
[listing.md](../design/listing.md) and [s3-client.md](../design/s3-client.md#urls).

Unless stated otherwise, the notes below describe the code, tests and open cases up to release 0.4.1.

<a id="code-directory-misplaces-input"></a>

## `--code-directory` moved the input of `predict`

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With a `[` in the job's directory, the workers looked for the files elsewhere.

**Cause.** They split the patterns with the code directory as the literal prefix, unlike the listing.

**Fix.** They read with the job that made the listing.

**Test.** `test_code_directory_does_not_move_the_input` in `tests/export/test_locations.py`.

<a id="earlier-baseline-refuses-renamed-directory"></a>

## A gated warm start of 0.4.0 did not resume after its evaluation directory was renamed

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** The resume was refused as if the files had changed.

**Cause.** The baseline's fingerprint of 0.4.0 covers the name of the directory.

**Fix.** The earlier name is taken from the job in the commit. The baseline then gets the current fingerprint,
since the next commit has the new name.

**Test.** `test_baseline_of_an_earlier_release_survives_a_renamed_directory` in
`tests/data/test_file_selection.py`.

**Notes.** A name that a wildcard matched is not stored, so renaming such a directory is still refused.

<a id="file-name-is-not-utf8"></a>

## A file name that is not UTF-8 gave a traceback

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** The status was 1, and 2 with 0.4.0.

**Cause.** The unreleased listing by `os.scandir` returns surrogates, which Arrow cannot encode.

**Fix.** A matching file with such a name is refused by name.

**Test.** `test_file_name_that_is_not_utf8_is_refused_only_if_it_matches` in
`tests/data/test_file_selection.py`.

<a id="parent-path-ignores-symbolic-link"></a>

## `..` ignored a linked job directory

**Found by** an independent model-run test of the exports.

**Symptom.** `current/job.toml` with `../clicks.parquet` trained on the file beside the link, not on the
one beside its target.

**Cause.** `abspath` and `normpath` remove `..` as text.

**Fix.** `get_absolute_path` resolves a link before `..`. It serves the path of the job file, the paths
in it, and `resolve_filesystem`, which had the same mistake for `--output`.

**Test.** `test_parent_of_a_link_is_that_of_its_target` in `tests/data/test_file_selection.py`.

**Notes.** `realpath` on every path was rejected: it would change the names in stored listings, and lose
partition directories that are links.

<a id="resume-refused-under-other-mount-path"></a>

## A resume under another mount name was refused

**Found by** an independent model-run test of the input.

**Symptom.** `/mnt/clicks` became `/mnt/clicks_nfs`, and the resume said that every file was missing.

**Cause.** The stored names begin with the last component of a pattern without wildcards.

**Fix.** Comparisons and fingerprints use names relative to the common path of each pattern's files.
That also lets hosts with different mount names join.

**Test.** `test_listing_is_independent_of_the_name_of_its_directory` and
`test_fingerprint_of_an_earlier_release_is_recognized` in `tests/data/test_file_selection.py`.

**Notes.** Changing the stored names was rejected: an old listing does not say which of its patterns
were directories. The quality gate's stored fingerprint of an earlier release is still recognized, but
only under the old name.

<a id="serving-export-at-url-with-query-unloadable"></a>

## A serving export at a URL with a query could not be imported

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** The command exited with 0, and all modules of the runtime were in the top directory.

**Cause.** Their subdirectory was appended after the query.

**Fix.** `ExportDirectory.get_url` inserts a name before the query, and the writer uses it.

**Test.** The first two tests of `tests/export/test_locations.py`.

<a id="symlinked-directory-trained-twice"></a>

## A link to a sibling directory trained its files twice

**Found by** an independent model-run test of the input.

**Symptom.** With `logs/latest -> day_3`, one epoch had 4,000 samples instead of 3,000. `logs/logs -> .`
gave 41 copies.

**Cause.** The check for files that are listed twice compared URLs.

**Fix.** It compares real paths, and names both URLs. The search does not enter a directory that it is
already searching.

**Test.** `test_file_with_two_names_is_refused` and `test_links_to_ancestors_add_no_rows` in
`tests/data/test_file_selection.py`.

**Notes.** Comparing inodes was rejected: hard links are a common way to store copies, and jobs use
them. So two bind mounts of one directory also count as copies.
