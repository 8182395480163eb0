# A resume accepted the same files in another order

**Found by** an independent model-run test of 0.5.0.

**Symptom.** A directory was converted to a Delta table in the middle of a job. The resume trained one file twice and one
never, with status 0.

**Cause.** Listings with unequal fingerprints were accepted if their sets of files were equal. That held while names alone
gave the order. A table orders its files by its log.

**Fix.** `check_same_listing` also compares the order, and names the first file that has moved. Adopting the stored order
was not built: each host lists the input itself, and would need the commit's listing first.

**Cost.** Such a resume is refused. An unchanged listing still takes one comparison of fingerprints.

**Test.** `test_conversion_to_a_table_must_keep_the_file_order` in `tests/data/test_table_resume.py`.
