"""Recovers the graph file that a commit omits if it is large."""

import contextlib

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.layout import DenseLayout, TracedGraphs
from shardembed.system.arena import Arena
from shardembed.workers.pool import WorkerPool


def has_same_scoring_graph(stored: TracedGraphs, current: TracedGraphs) -> bool:
    if stored.has_narrower_hashes(current):
        return stored.is_equivalent(current)
    return stored.scoring_hash == current.scoring_hash


def restore_large_graph(job: Job, layout: DenseLayout) -> DenseLayout:
    """Undo `remove_large_graph` by tracing the code of `job` as its hosts did."""
    if not (job.model.factory and layout.graphs) or layout.graph_content:
        return layout
    try:
        with contextlib.closing(WorkerPool(job, Arena(), 0, lambda _: None)) as pool:
            graphs = pool.describe_model().layout.graphs
        if graphs is None or not has_same_scoring_graph(layout.graphs, graphs):
            raise InvalidJobError("its operations or constants differ from those in training")
    except InvalidJobError as error:
        raise InvalidJobError(
            "The model's constants are too large for a commit, so its export needs the model code "
            f"in {job.base_directory} and the files that it reads: {error}"
        ) from error
    return layout.replace_graph_content(graphs.content)
