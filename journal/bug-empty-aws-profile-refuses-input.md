# An empty `AWS_PROFILE` refused S3 input

**Found by** an independent model-run review of the changes to input and scoring.

**Symptom.** The job ended with status 2 although the keys were in the environment, also with an unknown
profile, an empty `AWS_MAX_ATTEMPTS` or a repeated key in the config file. 0.4.0 read the input.

**Cause.** Input is now read with boto3, which is stricter than Arrow's client.

**Fix.** `data/s3_session.py` creates every session. Empty variables are unset. For reads, an unknown profile or
invalid file is logged and left out, as Arrow's client leaves it out.

**Test.** `test_unusable_aws_setting_is_ignored` and `test_unknown_profile_does_not_write_with_other_credentials` in
`tests/data/test_s3_input.py`.

**Notes.** The first fix applied this to writes too, so a mistyped profile wrote under another identity. 0.4.0 refused
those writes, and they are refused again.
