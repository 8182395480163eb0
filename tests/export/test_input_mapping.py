"""A warm start that adds inputs begins with the predictions of its export."""

import numpy as np
import pytest

from shardembed import load_model
from shardembed.data.decoding.decode import decode_table
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.exports import write_sharded_export
from tests.support.jobs import DEFAULT_TABLES, create_job, draw_samples


@pytest.mark.parametrize("name", ["mlp", "deepfm", "dlrm", "dcn_v2"])
@pytest.mark.parametrize(("scale", "optimizer"), [(0.01, "adam"), (0.0, "adagrad")])
def test_added_inputs_keep_the_predictions_and_are_trained(tmp_path, name, scale, optimizer):
    options = {"model": {"name": name}, "optimizer": {"dense": {"name": optimizer}}}
    write_sharded_export(tmp_path / "model", create_job(tmp_path / "old", **options))
    city = {"name": "city", "num_embeddings": 9, "embedding_dim": 8, "initializer_scale": scale}
    tables, city_index = list(DEFAULT_TABLES), 3 if name == "deepfm" else 1
    tables.insert(city_index, city)
    options |= {"tables": tables, "warm_start": {"path": str(tmp_path / "model")}}
    job = create_job(tmp_path / "new", dense_feature_count=3, **options)
    samples, trainer = draw_samples(job, 32, np.random.default_rng(0)), ReferenceTrainer(job)
    batch = decode_table(job, samples)
    scores = 1 / (1 + np.exp(-trainer.predict_logits(batch)[:, 0].astype(float)))
    # DeepFM adds a new feature to its group and to the interaction term without any weight.
    is_compared = [name != "deepfm" or not bag for bag in samples["city"].to_pylist()]
    expected = load_model(tmp_path / "model").predict(samples)
    np.testing.assert_allclose(scores[is_compared], expected[is_compared], atol=1e-5)
    initial_rows = trainer.tables[city_index].read_rows(np.arange(9))
    for _ in range(2):
        trainer.run_step(batch)
    assert (trainer.tables[city_index].read_rows(np.arange(9)) != initial_rows).any()


@pytest.mark.parametrize("dense", [{"name": "adagrad"}, {"name": "ftrl", "l1": 1e-3}])
def test_resized_layer_keeps_its_optimizer_state(tmp_path, dense):
    """An added input that is always zero must then change no later step."""
    options = {"model": {"name": "mlp"}, "optimizer": {"dense": dense | {"lr": 0.01}}}
    write_sharded_export(tmp_path / "model", create_job(tmp_path / "old", **options))
    options |= {"warm_start": {"path": str(tmp_path / "model")}}
    jobs = [create_job(tmp_path / f"{n}", dense_feature_count=n, **options) for n in (2, 3)]
    samples, name = (
        draw_samples(jobs[1], 32, np.random.default_rng(0)),
        jobs[1].data.dense_features[2],
    )
    samples = samples.drop_columns(name).append_column(name, [np.zeros(32, np.float32)])
    logits = []
    for job in jobs:
        trainer, batch = ReferenceTrainer(job), decode_table(job, samples)
        trainer.run_step(batch)
        logits.append(trainer.predict_logits(batch))
    np.testing.assert_allclose(*logits, atol=1e-5)
