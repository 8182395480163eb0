# A corrupt `serving.json` was accepted

**Found by** an independent model-run test of models and scoring.

**Symptom.** Single flipped bits in the index were loaded, and changed the scores.

**Cause.** It held the checksums of the other files, but had none itself.

**Fix.** It has `index_checksum`, over its other keys in a canonical encoding.

**Test.** `test_no_flipped_bit_changes_an_accepted_index` in `tests/export/test_serving_purity.py`. The
test that edits an index into the first format now also removes the new key.

**Notes.** The format's name is unchanged, so running servers of 0.4.0 accept new updates. A flipped bit
in the key's own name turns the check off, and leaves the other keys intact.
