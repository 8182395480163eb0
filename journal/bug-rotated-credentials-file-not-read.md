# A running job did not read rotated keys

**Found by** an independent model-run test of the clients and connectors, as a lead that a test then reproduced.

**Symptom.** A job ended with status 2 when the keys expired that `~/.aws/credentials` had at its start, although the
file had new ones. Release 0.4.0 did the same.

**Cause.** boto3 reads that file once per client. Arrow's client, which reads commits and exports, also kept the old keys
in the test.

**Fix.** Both repeat a failed request if the file has changed: boto3 in a handler of its retry event, and Arrow with a new
client in `call_with_current_keys`.

**Test.** `tests/cluster/test_s3_credentials.py`. It replaces an expected failure that required new keys before any denial.

**Rejected.** Reading the file for each request. `aws configure set` writes the key and the secret separately, so a job
whose old keys still work would fail between the two.

The `source_profile` of an assumed role has [its own fix](bug-rotated-source-profile-not-read.md).
