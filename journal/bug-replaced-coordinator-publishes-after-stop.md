# A replaced coordinator published the model after a stop

**Found by** an independent model-run test of the core.

**Symptom.** The coordinator froze while it wrote the pending index. Its successor confirmed `stop`, which exited with 0.
The frozen machine continued and published the model.

**Cause.** It checked its generation and the stop request only before it wrote the index copies and the pending index.
A successor that ends the job for a stop starts no export, so nothing superseded the old attempt.

**Fix.** The check runs again after all other requests, directly before the swap of `model.json`.

After a freeze or a delayed request between that check and the end of the swap, the model is still published, but
[`stop` exits with 1](bug-stop-succeeds-after-publication.md). Two designs that prevent the swap were
considered, and neither was built:

- The successor fences the attempt at the output. On S3, only a write of `model.json` invalidates a conditional request in flight,
  and an empty output has no index to write. `stop` would also depend on the output's storage.
- etcd records the publishing agent, and `stop` is confirmed only once its port is closed. A lost machine would then make `stop`
  fail, and a closed port does not cancel a request in flight.

**Cost.** One more read of etcd for each publication.

**Test.** `tests/cluster/test_replaced_publisher.py`, with an expected failure for that publication.
