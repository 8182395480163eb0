# Broken links between two racks blocked every restore

**Found by** an independent model-run test of large clusters.

**Symptom.** Three of nine hosts could not reach three others. One group was left out, and the other
could not read its files.

**Cause.** Restores read only over direct links, and one rack has all pieces of a file.

**Fix.** A host whose direct read fails is read through another host, as a last resort. A call with a
timeout of 20 s or more tries 16 intermediaries, and a failed direct attempt no longer erases the known
detour.

**Test.** `tests/checkpoint/test_routed_reads.py`;
`test_long_call_finds_the_only_working_intermediary_among_many` in `tests/transport/test_routing.py`.

**Notes.** Three intermediaries are too few: in that partition all three are useless in 4 of 35 samples.
The same cause blocked a restore after two lost hosts and one broken link, which the test also shows.
