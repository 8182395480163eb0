# With default settings, a stopped worker lost finished steps

**Found by** a model that read the project's records: the changelog promised no lost step, and the journal had rollbacks.

**Symptom.** `marketplace` with a million rows and batches of 1,024, on 3 hosts of one worker: of 8 workers that were
stopped at random moments, 3 rolled the job back to its last commit, and a fourth made it load rows.

**Cause.** A step whose updates have begun can be undone only with pre-images. `"auto"` saved them only while that cost
under 0.5% of a step, which is almost never. A replacement finishes the step only after most kills.

**Fix.** `"auto"` means true, and the policy is deleted. In the same job, 8 stopped and 4 killed workers then lost no step.
Local snapshots keep their 1.8% of the time: had pre-images still been deducted, a restart would have replayed up to six
times as many steps.

**Rejected.** Killing a stopped worker, so that a replacement finishes the step, helps no broken connection and no task
that cannot be resumed. Changing the default's value would change the hash of the settings of every finished job.

**Cost.** Steps take [1% to 8% longer](commit-on-failure.md#updates-with-and-without-pre-images), 3.7% to 4.7% at 5 Gbit/s. Those are
the earlier paired measurements, which were not repeated. A job with rare faults loses more time by this than it saves, and
can set `commit.pre_images = false`. The planner already counted the log's memory.

**Test.** `tests/cluster/test_default_recovery.py`. The earlier policy depended on the measured step time, so on a busy
machine only one of its two cases failed without the fix. `test_pre_image_policy.py` went with the policy, and so did the
case of `test_snapshot_policy.py` that deducted pre-images.
