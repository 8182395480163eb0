# A hand-over archived pieces that a longer history needed

**Found by** a model's reading of the [receivers' histories](bug-hand-over-protects-other-history.md), and reproduced with agents.

**Symptom.** A history of five hosts had lost two. The job began a second one while two more were absent, and its hosts left.
The fifth host was the only spare, and archived its part. When the two returned, the longer history could not be restored.

**Cause.** No agent read its archives, and the hand-over cannot know whether absent hosts will return.

**Fix.** An inventory also lists the archived pieces, whose names are unique across histories, and reads fall back to the archives.
At the start of a generation, a host hard-links the pieces that the head references into `commits`. Archived heads
are never candidates, and archived names prove no later commit, so an archive alone changes no choice of history.

**Rejected.** Refusing to archive would lose the only restorable commit if the absent hosts never return.

**Cost.** A field in `Inventory` and in `GenerationStart`, and a listing of the archives per inventory.

**Tests.** `tests/checkpoint/test_archived_pieces.py` and `tests/cluster/test_archived_history.py`.
