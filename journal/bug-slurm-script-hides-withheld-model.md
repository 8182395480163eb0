# The Slurm example exited with 0 for a withheld model

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One node was killed and the model was withheld. The script exited with 0.

**Cause.** `srun` returns the highest status, which hid the 3, and the summary of a withheld model
looked like that of a published one.

**Fix.** That summary has `is_withheld`, and the script tests it.

**Test.** `test_slurm_script_reports_a_withheld_model_although_a_node_was_lost` in
`tests/export/test_examples.py`.

**Notes.** A wrapper that records each task's status was rejected: it would have to forward SIGTERM, and
a second signal ends an agent without a hand-over.
