"""The graphs of a job's model and loss, as commits and exports record them."""

import contextlib
import sys
from collections.abc import Iterable
from typing import NamedTuple

from torch import Tensor

from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.models.checks.array_summaries import describe_array
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.checks.synthetic_lengths import call_with_accepted_inputs, is_model_exception
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.functions import list_function_names
from shardembed.models.graphs.records import encode_graph_file
from shardembed.models.graphs.scoring_paths import ScoringTracer
from shardembed.models.graphs.tracing import (
    Trace,
    build_refusal,
    create_arguments,
    hash_nodes,
    trace_training,
)
from shardembed.models.layout import ArrayConstant, TracedGraphs
from shardembed.models.user_modules.inspection import read_tensor
from shardembed.models.user_modules.sources import is_local_module
from shardembed.models.user_modules.user_code import imported_sources
from shardembed.system.forks import call_in_fork


class TracedModel(NamedTuple):
    graphs: TracedGraphs
    # See `ModelDescription`.
    line_hashes: dict[str, str]
    previous_graphs: TracedGraphs | None


def describe_tensors(tensors: Iterable[Tensor]) -> tuple[ArrayConstant, ...]:
    return tuple(describe_array(read_tensor(each)[""]) for each in tensors)


def trace_model(runner: DenseRunner) -> TracedModel:
    """Call this before the first pass of `runner`: a filled cache would become a constant."""
    job, spec, bound_values = runner.job, runner.spec, runner.bound_values

    def trace_training_in_fork() -> Trace:
        inputs = create_synthetic_input(spec, spec.get_synthetic_sample_count(), key=0)
        return call_in_fork(trace_training, runner, inputs)

    # Each fork would otherwise load these kernels and this table.
    create_arguments(spec, create_synthetic_input(spec, 1, key=0))[1].get_padded()
    list_function_names()
    tracer, content, previous_graphs = ScoringTracer(runner), b"", None
    try:
        training = call_with_accepted_inputs(job, spec, trace_training_in_fork)
        check_repeated_trace(runner, training)
        if job.model.factory:
            paths = tracer.trace_paths(training.changing_names)
            content = encode_graph_file(paths, collect_constants(tracer.traces))
        if any(trace.needs_current_rules for trace in tracer.traces):
            previous_graphs = trace_previous_graphs(runner, training)
    except InvalidJobError as error:
        if isinstance(error, ModelAllocationError) or not is_model_exception(error):
            raise
        raise build_refusal(str(error)) from None
    except (EOFError, SystemExit):
        raise build_refusal("its code has ended the process") from None
    finally:
        runner.bind_values(bound_values)
    traces = [training, *tracer.traces]
    lines = dict.fromkeys(line for trace in traces for line in trace.line_hashes)
    line_hashes = {x: hash_nodes([trace.line_hashes.get(x) for trace in traces])[:8] for x in lines}
    return TracedModel(describe_graphs(training, tracer, content), line_hashes, previous_graphs)


def describe_graphs(training: Trace, tracer: ScoringTracer, content: bytes = b"") -> TracedGraphs:
    traces = [training, *tracer.traces]
    return TracedGraphs(
        scoring_hash=hash_nodes([trace.graph_hash for trace in tracer.traces]),
        training_hash=training.graph_hash,
        operator_hash=hash_nodes([trace.operator_hash for trace in traces]),
        constants=describe_tensors(x for trace in traces for x in trace.read_constants),
        content=content,
        further_constants=describe_tensors(x for each in traces for x in each.further_constants),
    )


def trace_previous_graphs(runner: DenseRunner, training: Trace) -> TracedGraphs | None:
    """Return None if the fixed inputs show that the graph of release 0.5.0 is wrong."""
    tracer = ScoringTracer(runner, uses_previous_rules=True)
    try:
        tracer.trace_paths(training.changing_names)
    except InvalidJobError:
        return None
    return describe_graphs(training, tracer)


def trace_new_import(runner: DenseRunner) -> Trace:
    """Build the model as another process would. Call it in a fork."""
    job, spec = runner.job, runner.spec
    for name in imported_sources:
        if is_local_module(name, job.base_directory):
            sys.modules.pop(name, None)
    inputs = create_synthetic_input(spec, spec.get_synthetic_sample_count(), key=0)
    with contextlib.redirect_stdout(None):
        trace = trace_training(DenseRunner(job), inputs)
    return trace._replace(constants={}, read_constants=[], further_constants=[])


def check_repeated_trace(runner: DenseRunner, expected: Trace) -> None:
    """Refuse a graph with a value such as a start time, which no host or resume would match."""
    try:
        trace = call_in_fork(trace_new_import, runner)
        if trace.graph_hash != expected.graph_hash:  # An earlier job may have filled a cache.
            expected = call_in_fork(trace_new_import, runner)
    except (InvalidJobError, EOFError, SystemExit):  # A module may allow only one import.
        return
    if trace.graph_hash != expected.graph_hash:
        lines = (x for x, each in trace.line_hashes.items() if expected.line_hashes.get(x) != each)
        raise InvalidJobError(
            f"A constant of the model differs each time that it is built ({next(lines, '')}), so "
            "no commit could be resumed. Give it a fixed value, or pass it in model.kwargs."
        )


def collect_constants(traces: list[Trace]) -> dict[str, Tensor]:
    return {name: tensor for trace in traces for name, tensor in trace.constants.items()}
