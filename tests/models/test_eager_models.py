"""A model without a graph is refused, or runs as Python code with `model.execution = "eager"`."""

import re
import sys

import numpy as np
import pyarrow.parquet as pq
import pytest

import shardembed
from shardembed.cluster.common.identity import check_same_identity
from shardembed.errors import InvalidJobError
from shardembed.export_format.model_identity import identify_export
from shardembed.models.user_modules import user_code
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index
from tests.support.model_changes import (
    EAGER,
    LOSS,
    change_setting,
    check_change_is_ignored,
    check_scores_are_equal,
    describe_host,
    predict_rows,
)
from tests.support.stateful_models import create_model_job

UNTRACEABLE_STATEMENTS = {
    "if (dense == 77).any(): extra = 1": "depends on the values",
    "extra = int(embeddings.get_lengths('item').max())": "depends on the values",
    "extra = math.tanh(self.head.bias.item())": "depends on the values",
    "if len(dense[dense[:, 0] == 77] * 2): extra = 1": "depends on the values",
    "if len((dense[:, 0] > 0).nonzero().flatten()): extra = 1": "depends on the values",
    "if embeddings.get_bags(8).vectors.shape[0] > 999: extra = 1": "depends on the values",
    "if self.training and torch.rand(()) < 0.01: extra = 1": "depends on the values",
    "x = torch.zeros(2); x[:1].add_(dense.max()); extra = 1 if x[0] > 77 else 0": "depends on",
    "extra = torch.from_numpy(np.sin(dense.numpy()))[:, 0]": "NumPy",
    "extra = torch.FloatTensor(len(dense)).normal_() * float(dense.max())": "depends",
}


@pytest.mark.parametrize(("statement", "reason"), UNTRACEABLE_STATEMENTS.items())
def test_refusal_names_the_line_and_the_setting(tmp_path, statement, reason):
    location = rf"stateful_ranking\.py, line \d+: {re.escape(statement)}"
    remedy = re.escape('add `execution = "eager"` to [model].')
    with pytest.raises(InvalidJobError, match=f"{reason}.*{location}.*{remedy}$"):
        describe_host(create_model_job(tmp_path, "", statement))
    check_change_is_ignored(tmp_path, create_model_job(tmp_path, "", statement, model=EAGER))


@pytest.mark.parametrize(
    "forward",
    [
        "with ThreadPoolExecutor() as executor: extra = executor.submit(torch.sum, dense).result()",
        "with torch.random.fork_rng():\n    torch.manual_seed(1)\n    extra = torch.rand(())",
    ],
)
def test_graph_with_other_outputs_than_the_code_is_refused(tmp_path, forward):
    job = create_model_job(
        tmp_path, "", forward, "from concurrent.futures import ThreadPoolExecutor"
    )
    with pytest.raises(InvalidJobError, match=r"other outputs than the code.*model\.execution"):
        describe_host(job)


@pytest.mark.parametrize(
    "expression",
    [
        "self.layer.to(dense.device)(dense)",
        "torch.autograd.Variable(dense).type(torch.FloatTensor)",
        "torch.FloatTensor(dense.size(0), 2).fill_(2) * dense",
        "nn.init.constant_(dense.new(dense.size()), 2) * dense",
        "torch.distributions.Normal(dense, 1.0).log_prob(dense.flip(1))",
        "dense.view(int(np.prod(dense.shape[:-1])), -1).topk(1).values",
        "dense / dense.shape[1] ** 0.5 + torch.tensor(dense.shape[1]).sqrt()",
        "torch.special.expit(torch.fft.rfft(dense).real) * copy.deepcopy(dense)",
    ],
)
def test_traced_expression_has_the_scores_of_eager_execution(tmp_path, expression):
    scores = []
    for execution in ("traced", "eager"):
        statements = (
            "self.layer = nn.Linear(2, 2)",
            f"extra = ({expression}).sum(1)",
            "import copy",
        )
        run_reference(
            create_model_job(tmp_path, *statements, model={"execution": execution}),
            tmp_path / execution,
        )
        scores.append(
            shardembed.load_model(tmp_path / execution).predict(pq.read_table(tmp_path / "eval"))
        )
    np.testing.assert_allclose(*scores, atol=1e-6)


def test_loss_with_a_branch_needs_eager_execution(tmp_path):
    definitions = (
        "def compute_loss(outputs, labels):\n"
        "    return outputs['label'] ** (2 if 77 in labels['label'].tolist() else 4)"
    )
    with pytest.raises(InvalidJobError, match=r"77 in labels.*model\.execution"):
        describe_host(create_model_job(tmp_path, definitions=definitions, model=LOSS))
    check_change_is_ignored(
        tmp_path, create_model_job(tmp_path, definitions=definitions, model=LOSS | EAGER)
    )


def test_load_and_hosts_refuse_other_outputs_on_fixed_samples(tmp_path):
    forward = "dense = dense.clamp(max=CAP)"
    model = EAGER | {"ignored_constants": ["./setting.json"]}
    job = create_model_job(tmp_path, "", forward, "CAP = read_setting()", setting=1e4, model=model)
    identity = describe_host(job)[1]
    check_scores_are_equal(tmp_path, job, 1e4)
    change_setting(tmp_path, 1e5)
    with pytest.raises(InvalidJobError, match="other outputs than in training"):
        predict_rows(tmp_path)
    with pytest.raises(InvalidJobError, match="outputs on fixed samples"):
        check_same_identity(identity, describe_host(job)[1])


@pytest.mark.parametrize(
    "forward",
    [
        "if dense.abs().max() > 1e5: sys.exit('dense is out of range')",
        "if dense.abs().max() > 1e13: Path(__file__).with_name('alert').touch()",
        "assert not SCOPES\nSCOPES.append('clamp')\n"
        "if dense.abs().max() > 1e9: dense = dense.clamp(-1e9, 1e9)\nSCOPES.pop()",
    ],
)
def test_checks_use_no_extreme_values_and_interrupt_no_pass(tmp_path, forward):
    job = create_model_job(tmp_path, "", forward, "import sys\nSCOPES = []", model=EAGER)
    run_reference(job, tmp_path / "model")
    expected = predict_rows(tmp_path)
    change_setting(tmp_path, 0)
    np.testing.assert_array_equal(predict_rows(tmp_path), expected)
    assert not (tmp_path / "alert").exists()


OPERATOR = """
LIBRARY = torch.library.Library({name!r}, 'DEF')
THRESHOLD = read_setting()
"""


THRESHOLD_FORWARD = "extra = (dense[:, 0] > THRESHOLD).float()"


def test_each_load_reads_the_current_files_of_the_import(tmp_path):
    job = create_model_job(
        tmp_path, "", THRESHOLD_FORWARD, "THRESHOLD = read_setting()", setting=3e9, model=EAGER
    )
    run_reference(job, tmp_path / "model")

    expected = predict_rows(tmp_path, dense_0=[2e9])
    sys.modules["stateful_ranking"].THRESHOLD = 1e9  # Of an earlier export.
    model = shardembed.load_model(tmp_path / "model")
    assert type(model.dense_module).forward.__globals__["THRESHOLD"] == 3e9
    np.testing.assert_array_equal(predict_rows(tmp_path, dense_0=[2e9]), expected)


def test_module_that_cannot_be_imported_again_is_reused(tmp_path, monkeypatch):
    definitions = OPERATOR.format(name=re.sub(r"\W", "_", str(tmp_path)))
    job = create_model_job(tmp_path, "", THRESHOLD_FORWARD, definitions, setting=3e9, model=EAGER)
    run_reference(job, tmp_path / "model")
    # As in a process that has imported the module, and no model.
    monkeypatch.delitem(user_code.imported_sources, "stateful_ranking")
    model_class = sys.modules["stateful_ranking"].Model
    assert type(shardembed.load_model(tmp_path / "model").dense_module) is model_class


def test_export_keeps_url_parameters_that_are_no_credentials(tmp_path):
    constructor = "self.scale = {'bert': 1, 'plain': 2}[kwargs['url'].rpartition('=')[2]]"
    identities = []
    for name in ("bert", "plain"):
        model = EAGER | {"kwargs": {"url": f"file:///vocabulary?token=hunter&tokenizer={name}"}}
        options = {"model": model, "job_options": {"training": {"max_steps": 0}}}
        job = create_model_job(tmp_path / name, constructor, **options)
        run_reference(job, tmp_path / name / "model")
        assert "hunter" not in (tmp_path / name / "model/model.json").read_text()
        assert np.isfinite(predict_rows(tmp_path / name)).all()
        identities.append(identify_export(read_index(tmp_path / name / "model")))
    assert identities[0] != identities[1]


def train_with_url_parameter(directory, name):
    constructor = "self.scale = {'v1': 1}.get(kwargs['url'].rpartition('=')[2], 2)"
    model = EAGER | {"kwargs": {"url": f"file:///vocabulary?{name}=v1"}}
    options = {"model": model, "job_options": {"training": {"max_steps": 0}}}
    job = create_model_job(directory, constructor, "extra = self.scale", **options)
    run_reference(job, directory / "model")


def test_load_names_the_url_parameter_that_the_export_lacks(tmp_path):
    train_with_url_parameter(tmp_path, "key")
    with pytest.raises(InvalidJobError, match=r"other outputs.*URL parameter 'key'.*own argument"):
        predict_rows(tmp_path)


@pytest.mark.xfail(raises=InvalidJobError, strict=True, reason="README.md")
def test_export_loads_with_an_ambiguous_url_parameter(tmp_path):
    train_with_url_parameter(tmp_path, "cache_key")
    assert np.isfinite(predict_rows(tmp_path)).all()
