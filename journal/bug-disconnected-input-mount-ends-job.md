# A restart of a FUSE mount ended the job

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** The daemon of the input mount was restarted during training, and the job ended with status
2.

**Cause.** `outages.py` knew only `EIO`, `ESTALE` and `ETIMEDOUT`. A mount without its daemon reports
`ENOTCONN`, and `ECONNABORTED` for a read that was in progress.

**Fix.** `is_outage` accepts the error numbers of a lost connection.

**Test.** `tests/data/test_outage_classification.py`.

**Notes.** A socket to another host reports the same numbers, and a lost host is no outage of storage.
So they do not count in a chain that contains a `PeerError`. `ECONNREFUSED` is left out: it is the
ordinary error of a wrong address.
