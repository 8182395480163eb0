# The reader tried every subset of stripes

- **Found by** an independent model-run test of 0.5.0.
- **Showed as** a restore that had not ended after 200 s, with 1 of 24 disks lost and 7 overwritten with zeros.
- **Cause.** A wrong checksum of a range does not identify a stripe, so a breadth-first search tried up to 245,000 subsets per file.
- **Fix.** Each piece's host verifies its trailer, once per generation, and all corrupt pieces are excluded at once. The search remains for pieces that are corrupt only elsewhere, and ends after 512 decodings.
- **Cost.** One corrupt stripe makes each host read its whole piece of that file once.
- **Test.** `tests/checkpoint/test_striped_reads.py`.
