# A link to a sibling directory trained its files twice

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
