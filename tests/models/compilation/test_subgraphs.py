"""Subgraphs drop padding and repeated sequences only where that changes no update."""

import contextlib
import gc
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.config.loader import load_job
from shardembed.models.compilation import code_generation
from shardembed.models.compilation.program_check import EXAMPLE_KIND, create_input
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.programs.subgraphs import SubgraphRun
from shardembed.reference.trainer import ReferenceTrainer
from shardembed.system.forks import call_in_fork
from tests.models.compilation.test_updates import (
    check_float64_updates,
    check_updates,
    read_model,
    train_reference,
)
from tests.support import hosts, sequence_models
from tests.support.clusters import JobHarness
from tests.support.compiled_jobs import create_ranker_job, get_job_options
from tests.support.sequence_models import LENGTH


def create_sequence_job(directory, name, execution="compiled", max_length=LENGTH):
    """Histories have 0 to LENGTH items, and repeat in adjacent and in distant samples."""
    create_ranker_job(directory, "PlainRanker", None, max_length, execution)
    rng = np.random.default_rng(0)
    for path in directory.glob("train/*.parquet"):
        samples = pq.read_table(path)
        lengths = [0, LENGTH, 1, *np.minimum(rng.geometric(0.15, len(samples)) - 1, LENGTH)]
        histories = pa.array([rng.integers(50, size=length).tolist() for length in lengths])
        requests = np.arange(len(samples)).repeat(rng.integers(1, 4, len(samples)))[: len(samples)]
        requests[5::7] = requests[:-5:7]
        index = samples.schema.get_field_index("history")
        pq.write_table(samples.set_column(index, "history", histories.take(requests)), path)
    return load_job(directory / "job.toml", [f"model.factory={sequence_models.__name__}:{name}"])


def describe_subgraphs(job):
    """Stop before Inductor generates code."""
    extract_subgraphs = code_generation.extract_subgraphs

    def raise_subgraphs(*arguments):
        subgraphs = [each.subgraph for each in extract_subgraphs(*arguments)[1]]
        raise GeneratorExit([(each.is_trimmed, each.merges_samples) for each in subgraphs])

    code_generation.extract_subgraphs, runner = raise_subgraphs, DenseRunner(job)
    with pytest.raises(GeneratorExit) as raised:
        code_generation.generate_program(runner, create_input(runner, EXAMPLE_KIND), "optional")
    return raised.value.args[0]


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("UnmaskedMean", [(False, True)]),
        ("UnmaskedAttention", []),
        ("WeakMask", []),
        ("ReplacedQuotient", []),
        ("LastPosition", []),
        ("ClippedGradient", [(True, False)]),
    ],
)
def test_padding_and_repetitions_that_affect_a_result_are_kept(tmp_path, name, expected):
    assert call_in_fork(describe_subgraphs, create_sequence_job(tmp_path, name)) == expected


@pytest.mark.parametrize(
    ("name", "is_trimmed", "merges_samples", "is_repeated"),
    [
        ("MaskedMean", True, True, False),
        ("LastCausalToken", True, True, False),
        ("AdditiveMask", True, False, False),
        ("ScoresBelowMask", True, False, True),
        ("FixedOffset", True, False, True),
        ("TokenStatistics", True, False, False),
        ("FeatureTokens", False, False, False),
    ],
)
def test_updates_equal_those_of_float64(
    tmp_path, monkeypatch, name, is_trimmed, merges_samples, is_repeated
):
    """`is_repeated` is whether a guard fails in some micro-batches, which then keep all tokens."""
    job, choices, initialize = create_sequence_job(tmp_path, name), set(), SubgraphRun.__init__
    monkeypatch.setattr(
        SubgraphRun, "__init__", lambda *args: choices.add(args[-1]) or initialize(*args)
    )
    module = getattr(sequence_models, name)(None)
    trainer = check_float64_updates(job, module, None, LENGTH)
    (subgraph,) = trainer.runner.program._program.subgraphs
    assert (subgraph.is_trimmed, subgraph.merges_samples) == (is_trimmed, merges_samples)
    assert choices == {True, not is_repeated}


def test_mask_in_a_buffer_skips_padding_unless_it_has_changed(tmp_path):
    job = create_sequence_job(tmp_path, "RotaryDecoder")
    trainer = check_float64_updates(job, sequence_models.RotaryDecoder(None), None, LENGTH)
    runner, calls = trainer.runner, []
    (subgraph,) = runner.program._program.subgraphs
    assert subgraph.is_trimmed and subgraph.merges_samples
    (mask,) = (each for each in runner.layout.tensors if each.name == "causal_mask")
    mask.get_stored_values(trainer.dense_values)[5] = 1
    runner.module.register_forward_pre_hook(lambda *_: calls.append("eager"))
    runner.train_micro_batch(*create_input(runner, EXAMPLE_KIND), 0, 0)
    assert calls == ["eager"]


def test_attention_over_a_long_sequence_skips_its_padding(tmp_path):
    job = create_sequence_job(tmp_path, "LeadingCandidate", max_length=257)
    trainer = check_float64_updates(job, sequence_models.LeadingCandidate(None), None, 257)
    assert trainer.runner.program._program.subgraphs[0].is_trimmed


def test_dropout_has_the_masks_of_the_code(tmp_path):
    jobs = (create_sequence_job(tmp_path, "DroppedCandidate", x) for x in ("compiled", "traced"))
    (compiled, initial), (traced, _) = map(train_reference, jobs)
    assert compiled.runner.program._program.subgraphs[0].is_trimmed
    check_updates(initial, read_model(compiled), read_model(traced), 1e-3)


def test_digest_with_repeated_sequences_does_not_depend_on_the_plan(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]))
    job, rng = create_sequence_job(tmp_path, "MaskedMean"), np.random.default_rng(0)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with hosts.ThreadCluster(job, worker_counts=[1, 2]) as cluster:
        expected = hosts.train_reference(job)
        for host_count in (1, 2, 2):
            assert cluster.train(hosts.draw_plan(rng, cluster.layouts, host_count)) == expected


def test_killed_and_resumed_job_has_the_digest_of_the_reference(tmp_path):
    job = create_sequence_job(tmp_path / "job", "MaskedMean")
    with contextlib.closing(JobHarness(tmp_path)) as harness:
        options = get_job_options("PlainRanker", None, LENGTH, factory=job.model.factory)
        options["training"]["epochs"] = 4
        harness.write_job(**options, train_data=[pq.read_table(tmp_path / "job/train")])
        harness.faults.add_rule("crash", "worker.gradients", "kill", step=2)
        harness.add_step_barrier(9)
        command = harness.start_train(2)
        harness.wait_for_fault("crash")
        harness.wait_for_fault("barrier")
        harness.wait_for_event("step_committed", step=8)
        command.kill()
        harness.check_result(harness.start_train(1, worker_count=2))
        assert harness.read_events("training_started")[-1]["step"] == 8
        (subgraph,) = ReferenceTrainer(load_job(harness.job_path)).runner.program._program.subgraphs
    assert subgraph.is_trimmed and subgraph.merges_samples
