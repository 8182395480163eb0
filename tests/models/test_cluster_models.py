"""Models with unusual tensors, through a commit and a change of cluster size."""

import contextlib

import pytest

from tests.support.clusters import JobHarness


@pytest.mark.parametrize("factory", ["StatefulModel", "ParameterFreeModel"])
def test_resume_at_step_3_with_adam_and_warmup_equals_the_reference(tmp_path, factory):
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        harness.write_job(
            sample_counts=(32 * 6 + 1,),
            eval_sample_count=33,
            model={"factory": f"tests.support.models:{factory}"},
            optimizer={"sparse": {"name": "adam", "lr": 0.01}},
            training={"warmup_steps": 5},
        )
        first = harness.start_train(2, "--set", "training.max_steps=3").get_summary()
        assert first["committed_step"] == 3
        harness.check_result(harness.start_train(1, worker_count=2))
