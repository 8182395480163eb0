"""Refuses loaded values for which the traced graphs do not apply.

The graphs are traced with the initial values of untrained tensors, so a size that such a mask
determines is a constant of theirs.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError
from shardembed.models.checks.determinism import create_synthetic_input
from shardembed.models.evaluation.evaluation_mode import create_graph_runner, select_serving_runner
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.coverage import SIZE_FUNCTIONS, find_dependent_nodes
from shardembed.models.graphs.execution import GuardError
from shardembed.models.graphs.records import (
    DENSE,
    EMBEDDING_METHODS,
    SAMPLE_COUNT,
    STATE,
    Node,
    decode_graph_file,
    encode_graph_file,
)
from shardembed.models.graphs.tracing import EAGER_REMEDY
from shardembed.models.layout import DenseLayout
from shardembed.system.forks import call_in_fork


def remove_value_guards(content: bytes) -> bytes | None:
    """Return the graph file with only its guards of sizes, or None if it has none.

    The other guards validate values, which a fixed input need not satisfy.
    """
    scoring_graphs, constants = decode_graph_file(content)
    for graph in scoring_graphs.graphs:
        sources = (DENSE, STATE, *EMBEDDING_METHODS)
        value_indices = find_dependent_nodes(graph.nodes, sources, SIZE_FUNCTIONS)
        for index in value_indices.intersection(graph.guard_locations):
            graph.nodes[index] = Node(SAMPLE_COUNT)  # It has no effect, and keeps all indices.
            del graph.guard_locations[index]
    has_guards = any(graph.guard_locations for graph in scoring_graphs.graphs)
    return encode_graph_file(scoring_graphs, constants) if has_guards else None


def find_changed_mask(
    runner: DenseRunner, layout: DenseLayout, values: NDArray[np.float32]
) -> tuple[str, str] | None:
    """Return the name of the tensor and the location of the guard that fails. Call it in a fork."""
    if not (content := remove_value_guards(layout.graph_content)):
        return None
    create_graph_runner(runner, content)
    inputs = create_synthetic_input(runner.spec, runner.job.training.micro_batch_size, key=0)

    def find_failed_guard(row_stop: int) -> str | None:
        """Score with the loaded values of the untrained tensors before `row_stop`."""
        table, rows = runner.get_initial_values(), slice(layout.buffer_row_start, row_stop)
        table[rows] = values[rows]
        runner.bind_values(table)
        try:
            select_serving_runner(runner).predict_logits(*inputs)
        except InvalidJobError as error:
            if isinstance(error, GuardError):
                return error.location
        return None

    if not find_failed_guard(layout.row_count) or find_failed_guard(0):
        return None
    tensors = (x for x in layout.tensors if x.row_start >= layout.buffer_row_start)
    return next(((x.name, line) for x in tensors if (line := find_failed_guard(x.row_stop))), None)


def check_loaded_masks(
    runner: DenseRunner, layout: DenseLayout, values: NDArray[np.float32], source: str
) -> None:
    """Raise InvalidJobError if an export of the dense table `values` could not score."""
    rows = slice(layout.buffer_row_start, None)
    if not layout.graph_content or np.array_equal(runner.get_initial_values()[rows], values[rows]):
        return
    if mask := call_in_fork(find_changed_mask, runner, layout, values):
        raise InvalidJobError(
            f"{source} has other values for {mask[0]!r} than model.factory, and they change a size "
            f"that is a constant in the traced graph ({mask[1]}), so the export could not score. "
            f"Give the tensor those values in model.factory. {EAGER_REMEDY}"
        )
