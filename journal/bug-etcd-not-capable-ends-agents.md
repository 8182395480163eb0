# A transient reply of etcd 3.6 ended all agents

**Found by** an independent model-run test of the guards and outside services.

**Symptom.** "etcdserver: not capable" with the code of etcd 3.6, sent by a proxy, ended all agents with
status 2.

**Cause.** Every `FAILED_PRECONDITION` was taken for wrong settings.

**Fix.** That message moves on to the next endpoint. After a client has written once, its settings are
proven, and any refusal but a denied permission is an outage: named, and retried until the wait timeout.

**Test.** `test_refusal_is_final_only_before_the_first_write` in `tests/metadata/test_etcd_changes.py`.

**Notes.** No etcd 3.6 was run; the test supplies the replies.
