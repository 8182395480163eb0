# A hand-over can archive pieces that a longer history needs

**Found by** a model's reading of the [receivers' histories](bug-hand-over-protects-other-history.md), and reproduced with
in-process hosts.

**Symptom.** A history of five hosts had lost two. The job began a second one while two more were absent, and its hosts left.
The fifth host was the only spare, and archived its part. When the two returned, the longer history could not be restored.

**Cause.** A host serves one history, and the hand-over cannot know whether absent hosts will return.

**Fix.** None. No file is lost: a copy of the archive in a new state directory completes the commit. Refusing to archive
would lose the only restorable commit if the absent hosts never return. Serving two histories from one host would change every
inventory and deletion, and was not built.

**Tests.** `tests/checkpoint/test_archived_pieces.py` has an expected failure and the remedy.
