"""A user's model trains and scores as in plain PyTorch, or is refused with the attribute's name."""

import math

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest
import torch

import shardembed
from shardembed.config.job import Job
from shardembed.config.loader import load_job
from shardembed.errors import InvalidJobError
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.preflight.description import describe_model
from shardembed.models.user_modules.inspection import MAX_REVISITED_ELEMENT_COUNT, iterate_leaves
from shardembed.reference.trainer import run_reference
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.model_changes import EAGER, describe_host
from tests.support.models import draw_micro_batch
from tests.support.stateful_models import create_model_job

FROZEN = "self.teacher = nn.Parameter(torch.ones(1), requires_grad=False)"
WEIGHT_CACHE = """
if self.training:
    self.cache = None
elif self.cache is None:
    self.cache = 10 * self.head.weight.sum()
extra = 10 * self.head.weight.sum() if self.cache is None else self.cache
"""
TWO_LAYERS = "self.first, self.second = nn.Linear(2, 2), nn.Linear(2, 2)"
TIE = "self.second.weight = self.first.weight"
USE_LAYERS = "extra = self.second(self.first(dense)).sum(1)"
SEQUENCE_TABLES = [
    {"name": name, "num_embeddings": 9, "embedding_dim": 4, "pooling": "none", "max_length": 5}
    for name in ("items", "categories")
]


def read_columns(directory):
    return pq.read_table(directory / "eval" / "part-00000.parquet")


@pytest.mark.parametrize(
    ("constructor", "forward", "message"),
    [
        ("", "self.head.weight.data = self.head.weight.data.clamp(-5, 5)", "'head.weight'"),
        ("", "self.head.weight.data.clamp_(-5, 5)", "parameter 'head.weight'"),
        ("", "self.head.weight.data[0].clamp_(-5, 5)", "parameter 'head.weight'"),
        ("", "if not self.training: self.head.bias.data = self.head.bias.data * 1", "'head.bias'"),
        ("", "self.head.bias = nn.Parameter(self.head.bias.detach())", "parameter 'head.bias'"),
        (FROZEN, "self.teacher.lerp_(torch.ones(1), 0.1)", "parameter 'teacher'"),
        (FROZEN, "self.teacher.data = self.teacher.data * 1", "parameter 'teacher'"),
        ("self.first = self.head.weight[0, :2]", "extra = dense @ self.first", "'first'"),
        ("self.views = [self.head.bias.data]", "extra = self.views[0] * 2", r"'views\[0\]'"),
        (
            "self.array = self.head.bias.detach().numpy()",
            "extra = torch.from_numpy(self.array)[0]",
            "'array'",
        ),
        (
            "view = self.head.bias[:1]\nself.shift = lambda values: values + view",
            "extra = self.shift(dense[:, 0])",
            "'shift.view'",
        ),
        (
            "self.register_buffer('sums', torch.zeros(2))\nself.first = self.sums[:1]",
            "extra = self.first * 2\nif self.training: self.sums += dense.mean(0)",
            "'first'",
        ),
        ("self.cache = None", WEIGHT_CACHE, "attribute 'cache'"),
        (
            "self.projection = None",
            "if self.projection is None: self.projection = torch.randn(2)\n"
            "extra = dense @ self.projection",
            "attribute 'projection'",
        ),
        (
            "self.center = None",
            "if self.center is None: self.center = dense.mean()\nextra = self.center",
            "attribute 'center'",
        ),
    ],
)
def test_state_outside_the_dense_table_is_refused(tmp_path, constructor, forward, message):
    with pytest.raises(InvalidJobError, match=message):
        describe_model(DenseRunner(create_model_job(tmp_path, constructor, forward)))


def test_random_constant_in_a_function_cache_is_refused(tmp_path):
    definitions = "draw_projection = functools.cache(lambda width: torch.randn(width))"
    job = create_model_job(tmp_path, "", "extra = dense @ draw_projection(2)", definitions)
    with pytest.raises(InvalidJobError, match="random numbers in its first call"):
        describe_model(DenseRunner(job))


@pytest.mark.parametrize("write", ["data = self.head.bias.data * 1", "data *= 0.5", "data.add_(1)"])
@pytest.mark.parametrize("is_training", [True, False])
def test_assignment_in_a_branch_that_the_check_misses_ends_training(tmp_path, write, is_training):
    forward = f"if self.training == {is_training} and -50 < dense.min() < 0: self.head.bias.{write}"
    with pytest.raises(InvalidJobError, match=r"parameter 'head\.bias'"):
        run_reference(create_model_job(tmp_path, "", forward, model=EAGER))


@pytest.mark.parametrize(
    ("constructor", "forward"),
    [
        ("self.head = nn.utils.spectral_norm(self.head)", ""),
        ("self.head = nn.utils.parametrizations.weight_norm(self.head)", ""),
        ("self.layer = torch.jit.script(nn.Linear(2, 1))", "extra = self.layer(dense)[:, 0]"),
        ("self.unused = self.head.weight[0]", "extra = self.unused.shape[0]"),
        ("self.layer = nn.GRU(2, 1)", "extra = self.layer(dense[None])[0][0, :, 0]"),
        ("", "extra = self.head.weight.data.clamp(-1, 1).sum()"),
        (FROZEN + "\nself.first = self.teacher[:1]", "extra = self.first * 2"),
        (
            "self.register_buffer('edges', torch.ones(2))\nself.low = self.edges[0]",
            "extra = -self.low",
        ),
        (
            "self.ramp = None",
            "if self.ramp is None: self.ramp = torch.arange(2.0)\nextra = dense @ self.ramp",
        ),
    ],
)
def test_harmless_views_and_caches_are_accepted(tmp_path, constructor, forward):
    summary = run_reference(create_model_job(tmp_path, constructor, forward))
    assert summary["committed_step"] == 8


@pytest.mark.parametrize("condition", ["True", "self.second.weight is not self.first.weight"])
def test_tie_in_the_forward_pass_equals_a_tie_in_the_constructor(tmp_path, condition):
    scores = []
    for name, statements in (
        ("constructor", (f"{TWO_LAYERS}\n{TIE}", USE_LAYERS)),
        ("forward", (TWO_LAYERS, f"if {condition}: {TIE}\n{USE_LAYERS}")),
    ):
        job = create_model_job(directory := tmp_path / name, *statements)
        run_reference(job, directory / "model")
        scores.append(shardembed.load_model(directory / "model").predict(read_columns(directory)))
    np.testing.assert_allclose(*scores, rtol=1e-5)


@pytest.mark.parametrize(
    "forward",
    [
        f"if self.training: {TIE}\n{USE_LAYERS}",
        f"if not self.training: {TIE}\n{USE_LAYERS}",
        f"if -50 < dense.min() < 0: {TIE}\n{USE_LAYERS}",
        f"{USE_LAYERS}\n{TIE}",
    ],
)
def test_tie_that_not_every_pass_sees_is_refused(tmp_path, forward):
    with pytest.raises(InvalidJobError, match=r"'second\.weight'|not deterministic|hidden state"):
        run_reference(
            create_model_job(
                tmp_path, TWO_LAYERS, forward, model=EAGER if "min()" in forward else {}
            )
        )


def test_cache_that_the_train_method_clears_follows_the_weights(tmp_path):
    methods = "def train(self, mode=True):\n    self.cache = None\n    return super().train(mode)"
    runner = DenseRunner(
        create_model_job(tmp_path, "self.cache = None", WEIGHT_CACHE, methods=methods)
    )
    describe_model(runner)
    inputs, values = draw_micro_batch(runner), runner.get_initial_values()
    runner.bind_values(values)
    runner.predict_logits(*inputs)
    values[:] = 0
    assert not runner.predict_logits(*inputs).any()


def test_earlier_export_with_a_cache_scores_with_its_trained_weights(tmp_path, monkeypatch):
    monkeypatch.setattr("shardembed.models.checks.determinism.check_other_history", lambda *_: None)
    scores = []
    for name, forward in (
        ("cached", WEIGHT_CACHE),
        ("plain", "extra = 10 * self.head.weight.sum()"),
    ):
        run_reference(
            create_model_job(tmp_path / name, "self.cache = None", forward),
            tmp_path / name / "model",
        )
        scores.append(
            shardembed.load_model(tmp_path / name / "model").predict(read_columns(tmp_path / name))
        )
    np.testing.assert_array_equal(*scores)


def test_infinite_arguments_reach_the_factory_after_each_round_trip(tmp_path):
    create_model_job(tmp_path, "self.arguments = kwargs")
    setting = "model.kwargs={limits = [-inf, 1.5, inf], cap = {value = nan}, day = 2024-01-02}"
    job = load_job(tmp_path / "job.toml", [setting])
    run_reference(job, tmp_path / "model")
    sent_job = msgspec.json.decode(msgspec.json.encode(job), type=Job)
    loaded_module = shardembed.load_model(tmp_path / "model", code_directory=tmp_path).dense_module
    for module in (DenseRunner(job).module, DenseRunner(sent_job).module, loaded_module):
        assert module.arguments["limits"] == [-math.inf, 1.5, math.inf]
        assert math.isnan(module.arguments["cap"]["value"])
        assert module.arguments["day"] == "2024-01-02"


def test_thread_count_of_the_model_code_is_ignored(tmp_path):
    call = "torch.set_num_threads(4)\nassert torch.get_num_threads() == 1\n"
    product = "extra = (torch.ones(300, 300) @ torch.ones(300, 300)).mean() * 0"
    job = create_model_job(tmp_path, call, call + product, call)
    expected = train_reference(job)
    with ThreadCluster(job, [2]) as cluster:
        assert cluster.train(build_plan(cluster.layouts, 1)) == expected
    torch.set_num_threads(2)  # The caller's own calls still take effect.
    assert torch.get_num_threads() == 2
    torch.set_num_threads(1)


@pytest.mark.parametrize("tracks_statistics", [True, False])
@pytest.mark.parametrize("sample_count", [1, 8])
def test_batch_normalization_receives_all_arguments(tmp_path, tracks_statistics, sample_count):
    definitions = (
        "class MaskedNorm(nn.BatchNorm1d):\n"
        "    def forward(self, values, mask, *, shift):\n"
        "        return super().forward(values * mask) * 0 + shift * mask"
    )
    constructor = f"self.norm = MaskedNorm(2, track_running_stats={tracks_statistics})"
    forward = "return self.norm(dense, dense > 0, shift=3).sum(1)"
    runner = DenseRunner(create_model_job(tmp_path, constructor, forward, definitions))
    describe_model(runner)
    batch, vectors = draw_micro_batch(runner, sample_count)
    assert (
        runner.predict_logits(batch, vectors).ravel().tolist()
        == (3 * (batch.dense > 0).sum(1)).tolist()
    )


@pytest.mark.parametrize(
    "combination",
    ["(items * categories).sum() * 0", "(items + categories).view(len(dense), 20).sum(1)"],
)
def test_model_that_needs_aligned_or_full_sequences_trains_and_scores(tmp_path, combination):
    forward = (
        "items, categories = (embeddings.get_unpadded_sequence(name).vectors for name in NAMES)\n"
        f"extra = {combination}"
    )
    bags = np.random.default_rng(0).integers(9, size=(64, 5))
    columns = {
        "items": bags.tolist(),
        "categories": (bags // 3).tolist(),
        "dense_0": bags[:, 0] / 9,
    }
    options = {
        "tables": SEQUENCE_TABLES,
        "train_data": [columns | {"label": bags[:, 1] % 2}],
        "eval_sample_count": 0,
        "dense_feature_count": 1,
    }
    definitions = "NAMES = ('items', 'categories')"
    job = create_model_job(tmp_path, "", forward, definitions, job_options=options)
    with ThreadCluster(job, [1]) as cluster:
        digest = cluster.train(build_plan(cluster.layouts, 1))[0]
    assert run_reference(job, tmp_path / "model")["model_digest"] == digest
    assert shardembed.load_model(tmp_path / "model").predict(columns).shape == (64,)


FOLDED_NORMALIZATION = """
def train(self, mode=True):
    scale = (self.norm.running_var + self.norm.eps).rsqrt()
    self.folded = None if mode else (scale, -self.norm.running_mean * scale)
    return super().train(mode)

def normalize(self, dense):
    return dense * self.folded[0] + self.folded[1] if self.folded else self.norm(dense)
"""


def test_normalization_that_the_train_method_folds_scores_like_the_layer(tmp_path):
    constructor, scores = "self.norm = nn.BatchNorm1d(2, affine=False)", []
    for name, methods in (("norm", ""), ("normalize", FOLDED_NORMALIZATION)):
        directory, forward = tmp_path / name, f"extra = self.{name}(dense).sum(1)"
        job = create_model_job(directory, constructor, forward, methods=methods)
        run_reference(job, directory / "model")
        scores.append(shardembed.load_model(directory / "model").predict(read_columns(directory)))
    np.testing.assert_allclose(*scores, atol=1e-6)


def test_train_method_that_derives_a_training_value_from_a_buffer_is_refused(tmp_path):
    constructor = "self.register_buffer('step', torch.zeros(()))"
    forward = "self.step += self.training\nextra = self.temperature"
    methods = """
def train(self, mode=True):
    self.temperature = 0.9 ** self.step.item()
    return super().train(mode)
"""
    with pytest.raises(InvalidJobError, match="hidden state"):
        run_reference(create_model_job(tmp_path, constructor, forward, methods=methods))


def test_values_of_a_pretrained_matrix_are_refused_through_a_view(tmp_path):
    job = create_model_job(
        tmp_path,
        "self.table = nn.Embedding.from_pretrained(VALUE, freeze=False)",
        "extra = VALUE.T[0].sum()",
        "VALUE = torch.ones(2, 2)",
    )
    with pytest.raises(InvalidJobError, match="shares memory"):
        describe_host(job)


def test_graph_is_read_in_time_proportional_to_its_size():
    nodes = [[index] for index in range(100)]
    for node in nodes:
        node += nodes
    assert 100 <= len(list(iterate_leaves("", nodes))) <= MAX_REVISITED_ELEMENT_COUNT


def test_parameter_that_the_state_dict_omits_is_refused(tmp_path):
    methods = (
        "def state_dict(self, **options): return self.head.state_dict(prefix='head.', **options)"
    )
    constructor = "self.bias = nn.Parameter(torch.zeros(1))"
    job = create_model_job(tmp_path, constructor, "extra = self.bias", methods=methods)
    with pytest.raises(InvalidJobError, match="parameter 'bias' has a gradient"):
        describe_host(job)


def test_overlapping_buffers_are_refused_only_if_one_is_written_in_place(tmp_path):
    constructor = (
        "self.register_buffer('sums', torch.zeros(2))\nself.register_buffer('first', self.sums[:1])"
    )
    describe_host(create_model_job(tmp_path / "a", constructor, "self.sums = self.sums + 1"))
    with pytest.raises(InvalidJobError, match="'sums', which shares memory with 'first'"):
        describe_host(create_model_job(tmp_path / "b", constructor, "self.sums += 1"))


def test_model_cannot_change_the_floating_point_mode(tmp_path):
    statement = "torch.set_flush_denormal(True)"
    try:
        run_reference(create_model_job(tmp_path, statement, statement, statement))
        assert (np.float32(1e-40) * np.float32(2)).view(np.int32)
    finally:
        torch.set_flush_denormal(False)
