# A resume under another mount name was refused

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
