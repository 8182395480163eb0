"""A graph file is verified, calls only operators, and reaches exports through commits."""

import numpy as np
import pytest

import shardembed
from shardembed.errors import InvalidJobError
from shardembed.export_format.index import InvalidExportError
from shardembed.models.graphs.execution import GraphModule
from shardembed.models.graphs.records import Graph, Node, ScoringGraphs, encode_graph_file
from shardembed.reference.trainer import run_reference
from tests.support.exports import run_command
from tests.support.model_changes import change_setting, predict_rows
from tests.support.stateful_models import create_model_job


@pytest.mark.parametrize(
    "name",
    [
        *("torch.save", "torch.load", "torch.from_file", "torch.manual_seed", "native._print"),
        *("Tensor.apply_", "Tensor.__class__", "Tensor.set_", "functional.torch", "eval"),
    ],
)
def test_function_with_side_effects_is_refused(name):
    graph = Graph([Node(name, ["file"]), Node("output", [{"node": 0}])], [], {})
    with pytest.raises(InvalidJobError, match="not an operator without side effects"):
        GraphModule(encode_graph_file(ScoringGraphs(1, [graph], 0, []), {}), {})


def test_corrupt_graph_file_is_refused(tmp_path):
    run_reference(create_model_job(tmp_path, "", "extra = 1234"), tmp_path / "model")
    (path,) = tmp_path.glob("model/*-graph.safetensors")
    path.write_bytes(path.read_bytes().replace(b"1234", b"1235"))
    with pytest.raises(InvalidExportError, match=path.name):
        shardembed.load_model(tmp_path / "model", verify_checksums=False)


@pytest.mark.parametrize("is_large", [False, True])
def test_export_of_a_commit_needs_the_code_only_for_large_constants(tmp_path, is_large):
    constructor = (
        f"self.priors = torch.full([{2**21 if is_large else 9}], 1.0 + read_setting())\n"
        "self.order = [int(name) for name in set('01234567')]"  # Hosts need equal string hashes.
    )
    job = create_model_job(tmp_path, constructor, "extra = self.priors[self.order].mean()")
    shardembed.train(job, hosts=2, state_dir=tmp_path / "state", output=tmp_path / "model")
    expected = predict_rows(tmp_path)
    (tmp_path / "model").rename(tmp_path / "trained")
    arguments = ("export", tmp_path / "state", "--output", tmp_path / "model")
    change_setting(tmp_path, 1)
    if is_large:
        assert "too large for a commit" in run_command(*arguments, expected_status=2).stderr
        change_setting(tmp_path, 0)
    run_command(*arguments)
    (tmp_path / "stateful_ranking.py").unlink()
    np.testing.assert_array_equal(predict_rows(tmp_path), expected)
