# The changelog's remedy for a wrongly trained job resumed that job

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 0.4.0 trained with swapped list features. As the changelog said, the job ran again in a new state directory.
It resumed the finished commit at `commit.url`, and exported the wrong model again (AUC 0.778; the reference has 0.798).

**Cause.** The upgrade step was incomplete. A new state directory resumes a job at its URL by design.

**Fix.** The step now names a new prefix for `commit.url` and a new job ID. The code is unchanged: a commit of 0.4.0 does not record
whether its steps were affected, and refusing all of them would break the resume of right jobs.

**Test.** None, since only the instruction changed. The original script follows the old instruction, and so still shows the resume.
