# `..` ignored a linked job directory

**Found by** an independent model-run test of the exports.

**Symptom.** `current/job.toml` with `../clicks.parquet` trained on the file beside the link, not on the
one beside its target.

**Cause.** `abspath` and `normpath` remove `..` as text.

**Fix.** `get_absolute_path` resolves a link before `..`. It serves the path of the job file, the paths
in it, and `resolve_filesystem`, which had the same mistake for `--output`.

**Test.** `test_parent_of_a_link_is_that_of_its_target` in `tests/data/test_file_selection.py`.

**Notes.** `realpath` on every path was rejected: it would change the names in stored listings, and lose
partition directories that are links.
