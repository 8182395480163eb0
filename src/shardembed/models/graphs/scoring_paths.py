"""Finds graphs for the sample counts and sequence lengths that scoring can receive.

Each fixed input is scored by the user's code and by the graphs. One that takes a new branch adds a
graph, and the sizes next to the integers in that graph's conditions add inputs. The model is
refused unless `GuardCoverage` then shows that every input which the code accepts has a graph.
"""

import contextlib

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.models.checks.determinism import SyntheticInput, draw_values
from shardembed.models.checks.input_variants import VARIANTS, draw_varied_input
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.coverage import Gap, GuardCoverage, InputShape
from shardembed.models.graphs.execution import (
    GraphFunction,
    GraphInputs,
    GuardError,
    run_matching_graph,
    run_padded_graph,
)
from shardembed.models.graphs.records import ScoringGraphs, list_compared_integers
from shardembed.models.graphs.tracing import (
    Trace,
    build_refusal,
    create_arguments,
    is_validation,
    trace_scoring,
)
from shardembed.models.layout import has_same_logits
from shardembed.models.loss import extract_logits
from shardembed.models.specification import ModelSpec
from shardembed.models.user_modules.user_code import report_model_errors
from shardembed.system.forks import call_in_fork

MAX_GRAPH_COUNT = 16
SAMPLE_COUNTS = (1, 2, 3)
# The last one exceeds the usual thresholds that no guard names, as in `vectors[:, :-100]`.
SEQUENCE_LENGTHS = (0, 1, 2, 5, 8, 17, 257)
# Attention needs memory for the square of the length. A branch beyond it is refused.
MAX_SEQUENCE_LENGTH = 2**11 + 1
BAG_LENGTH = 3
VECTOR_SCALE, STATE_PERTURBATION = 0.5, 0.05


def create_input(spec: ModelSpec, shape: InputShape) -> SyntheticInput:
    """Features with one maximum have equal lengths, since the model may pair their IDs."""
    max_lengths = np.array(shape.max_lengths)[:, None]
    lengths = (draw_values(shape.sample_count, 0) * (max_lengths + 1)).astype(np.int64)
    lengths[:, : None if shape.is_full else 1] = max_lengths
    key = shape.sample_count + lengths.sum()
    return draw_varied_input(spec, lengths, key, VECTOR_SCALE, shape.variant)


def list_shapes(
    runner: DenseRunner, integers: set[int], min_count: int, traced_shapes: list[InputShape]
) -> list[InputShape]:
    """Vary the sequences together and separately, also in each shape that took a new branch.

    One with `max_length` has another size only if the code trims it, which few models do. It is
    therefore shortened once, and varied separately only after a first branch.
    """
    features, full_count = runner.spec.features, runner.job.training.micro_batch_size
    sizes = {value + offset for value in integers for offset in (-1, 0, 1)}
    lengths = tuple(min(feature.max_length or BAG_LENGTH, BAG_LENGTH) for feature in features)
    limits = tuple((each.pooling == "none" and each.max_length) or 1 for each in features)
    counts = sorted(count for count in {*SAMPLE_COUNTS, *sizes} if 0 < count < full_count)
    shapes = [InputShape(count, lengths) for count in (full_count, *counts)]
    shapes += [InputShape(count, limits, is_full=True) for count in (full_count, *counts[:2])]
    shapes += [InputShape(count, (0,) * len(features)) for count in (min_count, 1)]
    unbounded = runner.spec.list_unbounded_sequences()
    sequences = [index for index, each in enumerate(features) if each.pooling == "none"]
    shapes += [InputShape(min_count, (*lengths[:i], 0, *lengths[i + 1 :])) for i in sequences]
    variations = [(lengths, [index]) for index in unbounded]
    variations += [(lengths, selected) for selected in (unbounded, sequences) if selected]
    for shape in traced_shapes[1:] if sequences else ():
        selections = [*([index] for index in sequences), sequences]
        variations += [(shape.max_lengths, selected) for selected in selections]
    for base_lengths, selected in variations:
        for length in sorted({*SEQUENCE_LENGTHS, *sizes}):
            if 0 <= length <= MAX_SEQUENCE_LENGTH:
                varied = list(base_lengths)
                for index in selected:
                    varied[index] = min(length, features[index].max_length or length)
                shapes.append(InputShape(min_count, tuple(varied), is_full=True))
    return list(dict.fromkeys(shapes))


def predict_with_code(runner: DenseRunner, shapes: list[InputShape]) -> dict[InputShape, NDArray]:
    """Return the logits for those of `shapes` that the user's code accepts. Call it in a fork."""
    runner.enter_serving_mode()
    logits = {}
    for shape in shapes:
        try:
            logits[shape] = runner.predict_logits(*create_input(runner.spec, shape))
        except ModelAllocationError:
            raise
        except (InvalidJobError, SystemExit):
            continue
    return logits


def bind_perturbed_values(runner: DenseRunner) -> None:
    """A layer that is initialized to zero would hide the others."""
    values, layout = runner.get_initial_values(), runner.layout
    for key, tensor in enumerate(layout.tensors):
        if tensor.row_start < layout.buffer_row_start:
            stored = tensor.get_stored_values(values)
            stored += STATE_PERTURBATION * (draw_values(len(stored), key) - 0.5 * stored.any())
    runner.bind_values(values)


class ScoringTracer:
    """Runs no code of the user in this process."""

    def __init__(self, runner: DenseRunner, uses_previous_rules: bool = False) -> None:
        """Release 0.5.0 ignored texts, and recorded each `tensor.data = value` as a copy."""
        self._uses_previous_rules = uses_previous_rules
        self._runner, self._full_count = runner, runner.job.training.micro_batch_size
        self._state = runner.module.state_dict(keep_vars=True)
        self._functions: list[GraphFunction] = []
        self._allows_padding = False
        self._traced_shapes: list[InputShape] = []
        self._validations: dict[tuple[object, ...], bool] = {}  # By `Gap.outcomes`.
        self.traces: list[Trace] = []

    def trace_paths(self, changing_names: frozenset[str]) -> ScoringGraphs:
        """This binds the runner to a temporary dense table."""
        runner, min_count = self._runner, min(2, self._full_count)
        bind_perturbed_values(runner)
        shapes = list_shapes(runner, set(), min_count, [])
        if not (expected := call_in_fork(predict_with_code, runner, shapes)):
            runner.bind_values(runner.get_initial_values())
            expected = call_in_fork(predict_with_code, runner, shapes)
        first = next(iter(expected), shapes[0])
        self._add_graph(first)
        self._allows_padding = first.sample_count > 1 and self._has_independent_samples(first)
        if all(shape.sample_count != min_count for shape in expected):
            min_count = self._full_count
        visited, gaps = set[InputShape](), list[Gap]()
        coverage = GuardCoverage(runner.spec, shapes, self._create_graph_inputs, changing_names)
        while shapes:
            for shape, logits in expected.items():
                if not has_same_logits(logits, self._predict_with_new_graphs(shape)):
                    raise build_refusal(
                        f"for {shape.sample_count} samples, the graph has other outputs than the "
                        "code, which may compute in another thread, or set a seed or another "
                        "global state of PyTorch"
                    )
            visited.update(shapes)
            integers = list_compared_integers([trace.graph for trace in self.traces])
            gaps = [
                gap for gap in coverage.iterate_gaps(self.traces) if not self._is_validation(gap)
            ]
            integers |= {int(gap.values[0]) for gap in gaps if gap.values is not None}
            shapes = list_shapes(runner, integers, min_count, self._traced_shapes)
            shapes += [shape for gap in gaps for shape in self._list_other_counts(gap)]
            shapes = [shape for shape in dict.fromkeys(shapes) if shape not in visited]
            expected = call_in_fork(predict_with_code, runner, shapes) if shapes else {}
        for gap in gaps:
            if not gap.is_function_of_count:
                reason = (
                    f"its Python code takes a path that no fixed input reaches ({gap.location})"
                )
                raise build_refusal(self._add_length_remedy(reason))
        self._check_variants(first)
        names = [(name, isinstance(each, nn.Parameter)) for name, each in self._state.items()]
        graphs = [trace.graph for trace in self.traces]
        return ScoringGraphs(1, graphs, self._full_count * self._allows_padding, names)

    def _check_variants(self, shape: InputShape) -> None:
        """These add no graph, which would change the hash that an earlier release stored."""
        shapes = [shape._replace(variant=each) for each in VARIANTS]
        for varied, logits in call_in_fork(predict_with_code, self._runner, shapes).items():
            try:
                is_equal = has_same_logits(logits, self._predict(varied))
            except GuardError as error:
                reason = f"its Python code depends on the values of a tensor ({error.location})"
                raise build_refusal(reason) from None
            if not is_equal:
                values = "null elements" if varied.variant.has_nulls else "other dense values"
                raise build_refusal(f"with {values}, the graph has other outputs than the code")

    def _add_graph(self, shape: InputShape) -> None:
        inputs = create_input(self._runner.spec, shape)
        arguments = (self._runner, inputs, self._uses_previous_rules)
        trace = call_in_fork(trace_scoring, *arguments) or call_in_fork(
            trace_scoring, *arguments, True
        )
        assert trace
        self.traces.append(trace)
        self._traced_shapes.append(shape)
        self._functions.append(GraphFunction(trace.graph, trace.constants))

    def _is_validation(self, gap: Gap) -> bool:
        if gap.outcomes not in self._validations and isinstance(gap.outcomes[-1], bool):
            inputs = create_input(self._runner.spec, self._traced_shapes[gap.graph_index])
            self._validations[gap.outcomes] = call_in_fork(
                is_validation, self._runner, inputs, len(gap.outcomes), self._uses_previous_rules
            )
        return self._validations.get(gap.outcomes, False)

    def _list_other_counts(self, gap: Gap) -> list[InputShape]:
        """Padding covers the counts that the code converts or rejects. Others are all tried."""
        counts = list(range(1, self._full_count + 1))
        is_count = gap.values is not None and all(each.is_count for each in gap.variables)
        is_branch = is_count and isinstance(gap.outcomes[-1], bool)
        if not gap.is_function_of_count or (self._allows_padding and not is_branch):
            return []
        if gap.values is not None and is_count:
            counts = gap.values.tolist()
        return [self._traced_shapes[gap.graph_index]._replace(sample_count=x) for x in counts]

    def _create_graph_inputs(self, shape: InputShape) -> GraphInputs:
        spec = self._runner.spec
        arguments = create_arguments(spec, create_input(spec, shape))
        return GraphInputs(*arguments, self._state.__getitem__)

    def _has_independent_samples(self, shape: InputShape) -> bool:
        count = shape.sample_count // 2
        with contextlib.suppress(InvalidJobError):
            return has_same_logits(self._predict(shape)[:count], self._predict(shape, count))
        return False

    def _predict(self, shape: InputShape, kept_count: int = 0) -> NDArray[np.float32]:
        """With `kept_count`, pad that many samples to a full micro-batch."""
        spec, inputs = self._runner.spec, self._create_graph_inputs(shape)
        self._runner.seed_generator("evaluation")
        with report_model_errors("its graph"), torch.no_grad():
            if kept_count:
                outputs = run_padded_graph(self._functions, inputs, kept_count, self._full_count)
            else:
                outputs = run_matching_graph(self._functions, inputs)
            logits = extract_logits(outputs, spec.label_names, kept_count or shape.sample_count)
        return logits.detach().numpy()

    def _predict_with_new_graphs(self, shape: InputShape) -> NDArray[np.float32]:
        kept_count, traced_shape = 0, shape
        while True:
            try:
                return self._predict(shape, kept_count)
            except GuardError as error:
                if error.is_branch and len(self.traces) < MAX_GRAPH_COUNT:
                    self._add_graph(traced_shape)
                elif self._allows_padding and traced_shape.sample_count < self._full_count:
                    kept_count = shape.sample_count
                    traced_shape = shape._replace(sample_count=self._full_count)
                else:
                    reason = "its Python code takes another path for each size of the input"
                    reason = self._add_length_remedy(f"{reason} ({error.location})")
                    raise build_refusal(reason) from None

    def _add_length_remedy(self, reason: str) -> str:
        if names := self._runner.spec.describe_unbounded_sequences():
            return (
                f"{reason}. If the length of {names} decides that: Set max_length for the feature, "
                "such as `max_length = 200` in its table"
            )
        return reason
