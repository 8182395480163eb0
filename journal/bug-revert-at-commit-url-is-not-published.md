# With `commit.url`, a return to earlier settings publishes nothing

**Found by** an independent model-run test of the fixes.

**Symptom.** Three jobs in new state directories train on one file. The second changes a setting, and the third reverts
it. The third exits with 0, and the second stays published. 0.4.0 does so too.

**Cause.** The third job resumes the first one's commit, so `is_result_replaced` finds that its result was published.

**Open.** No fix was run. The third job has the same inputs and state as a retry of the first from another machine, which
must not replace a later model. `shardembed export` publishes it.

**Test.** `test_return_to_earlier_settings_at_one_commit_url_is_published` in
`tests/cluster/test_withheld_valid_models.py`, an expected failure.
