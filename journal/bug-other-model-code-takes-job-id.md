# A job with other model code took the ID of another job

**Found by** an independent model-run review of the changes to commits, as a suspicion.

**Symptom.** Two `train` jobs at one `commit.url` differed only in the file of their `model.factory`. The second took the
first one's ID, and was refused for "other bits". A new state directory did not help. No wrong model was trained.

**Cause.** The choice of the ID compared settings, input and warm start, but the launcher never built the model.

**Fix.** If a job with its own code matches a commit otherwise, a worker template describes the model, and sources, tensors
and constants are compared. The fingerprint alone was rejected: it also differs on another CPU type, where the job would
then start at step 0 instead of being told about `portable_arithmetic`.

**Cost.** One more start of PyTorch, in the first run of a state directory that finds such a commit. A job that lost its
state directory and whose code was edited now starts at step 0, as it does with an edited setting.

**Test.** `tests/cluster/test_job_ids_of_model_code.py`.
