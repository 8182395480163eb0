import numpy as np

from shardembed.data.loading.interleaving import compute_interleaved_order
from tests.support.jobs import create_job


def test_order_is_a_permutation_for_every_sample_count(tmp_path):
    job = create_job(tmp_path)
    for count in range(1, 100):
        assert sorted(compute_interleaved_order(job, 3, count)) == list(range(count))


def test_micro_batches_span_the_step_without_following_a_period_of_the_log(tmp_path):
    job = create_job(tmp_path, training={"micro_batch_size": 64})
    first, second = (compute_interleaved_order(job, step, 4096).reshape(64, 64) for step in (0, 1))
    assert (first // 64 == np.arange(64)).all()
    assert (np.abs((first % 4 == 0).mean(axis=1) - 0.25) < 0.15).all()
    assert len(np.intersect1d(first[0], second[0])) < 8
