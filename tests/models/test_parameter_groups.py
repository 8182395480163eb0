import numpy as np
import pytest

from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.errors import InvalidJobError
from shardembed.reference.trainer import ReferenceTrainer
from tests.support.exports import run_command
from tests.support.jobs import create_job

MODEL_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.norm = torch.nn.BatchNorm1d(spec.padded_width)
        self.head = torch.nn.Linear(spec.padded_width, 1)
        self.tied = self.head
        self.scale = torch.nn.Parameter(torch.ones(1), requires_grad=False)

    def forward(self, dense, embeddings):
        return self.head(self.norm(embeddings.get_padded())) * self.scale
"""


def create_grouped_job(directory, *patterns):
    (directory / "grouped_model.py").write_text(MODEL_SOURCE)
    groups = [{"pattern": pattern, "lr": 0} for pattern in patterns]
    optimizer = {"dense": {"name": "adamw", "groups": groups}}
    return create_job(directory, model={"factory": "grouped_model:Model"}, optimizer=optimizer)


def test_zero_rate_freezes_parameters_under_any_name_but_no_buffers(tmp_path):
    job = create_grouped_job(tmp_path, "tied.weight", "norm.*")
    trainer = ReferenceTrainer(job)
    initial = trainer.dense_values.copy()
    trainer.run_step(next(iterate_batches(job, list_dataset(job, "train"), "train")))
    assert {
        tensor.name
        for tensor in trainer.dense_layout.tensors
        if not np.array_equal(tensor.read(initial), tensor.read(trainer.dense_values))
    } == {"head.bias", "norm.running_mean", "norm.running_var", "norm.num_batches_tracked"}


@pytest.mark.parametrize(
    ("patterns", "message"),
    [
        (["head"], "groups.0.pattern = 'head' matches no trained parameter.*'head.bias'"),
        (["head.*", "*running_mean"], "groups.1.pattern = .* matches no trained parameter"),
        (["scale"], "matches no trained parameter"),
        (["head.*", "tied.bias"], "groups.1.pattern = .* only parameters of earlier groups"),
    ],
)
def test_group_without_a_parameter_is_refused(tmp_path, patterns, message):
    with pytest.raises(InvalidJobError, match=message):
        ReferenceTrainer(create_grouped_job(tmp_path, *patterns))


@pytest.mark.parametrize("command", ["validate", "train"])
def test_commands_refuse_the_group_before_training(tmp_path, command):
    create_job(tmp_path, optimizer={"dense": {"groups": [{"pattern": "towers.*"}]}})
    options = ["--hosts=1", "--state-dir", tmp_path / "state"] if command == "train" else []
    result = run_command(command, tmp_path / "job.toml", *options, expected_status=2)
    output = " ".join((result.stdout + result.stderr).split())
    assert "'towers.*' matches no trained parameter" in output
