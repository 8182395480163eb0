"""Exports with known contents, written from any division into shards."""

import itertools
import subprocess
import sys
from typing import NamedTuple

import numpy as np

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import COLUMN_BLOCK_WIDTH, build_table_layouts
from shardembed.export.publishing.writer import create_attempt_id, publish_export, write_part
from shardembed.export_format.rows import TableRegion, build_array_source
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.layout import DenseLayout
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.numerics.rows import choose_row_multiplier
from shardembed.telemetry.summary import Summary


class ModelValues(NamedTuple):
    job: Job
    layouts: tuple
    dense_layout: DenseLayout
    weights: list  # For each layout, in the order of row IDs.
    states: list

    def get_digest(self):
        hashes = [
            hash_rows(layout, index, np.arange(layout.row_count), 0, weights, state)
            for index, (layout, weights, state) in enumerate(
                zip(self.layouts, self.weights, self.states, strict=True)
            )
        ]
        return format_digest(sum(int(values.sum()) for values in hashes))

    def get_region(self, region):
        """Return the row IDs, weights and state of `region`, in the order of positions."""
        layout = self.layouts[region.table_index]
        positions = np.arange(layout.row_count) * region.row_multiplier % layout.row_count
        row_ids = np.argsort(positions)[region.position_start : region.position_stop]
        columns = slice(region.column_start, region.column_stop)
        state = self.states[region.table_index][row_ids]
        if layout.optimizer.name in ("adam", "adagrad"):
            slots = np.hsplit(state, layout.get_state_width(1))
            state = np.hstack([slot[:, columns] for slot in slots])
        return row_ids, self.weights[region.table_index][row_ids, columns], state


def draw_model_values(job, rng):
    runner = DenseRunner(job)
    layouts = build_table_layouts(job, runner.layout.row_count)
    weights = [
        rng.integers(-(2**10), 2**10, (layout.row_count, layout.width)).astype(np.float32) / 2**10
        for layout in layouts[:-1]
    ]
    weights.append(runner.get_initial_values() * np.float32(rng.uniform(1, 2)))
    states = [
        rng.random((layout.row_count, layout.get_state_width(layout.width)), np.float32)
        for layout in layouts
    ]
    return ModelValues(job, layouts, runner.layout, weights, states)


def draw_boundaries(size, stride, rng):
    cuts = np.arange(stride, size, stride)
    return [0, *sorted(rng.permutation(cuts)[: rng.integers(4)].tolist()), size]


def draw_regions(layouts, rng):
    """Return a random partition of each table into ranges of positions and columns."""
    regions, embedding_count = [], sum(not each.name.startswith("__") for each in layouts)
    for index, layout in enumerate(layouts):
        is_dense = index == len(layouts) - 1
        is_permuted = not is_dense and rng.random() < 0.7
        multiplier = choose_row_multiplier(layout.row_count) if is_permuted else 1
        rows = draw_boundaries(layout.row_count, 1, rng)
        columns = draw_boundaries(
            layout.width, layout.width if index >= embedding_count else COLUMN_BLOCK_WIDTH, rng
        )
        regions += [
            TableRegion(index, *row_range, *column_range, multiplier)
            for row_range in itertools.pairwise(rows)
            for column_range in itertools.pairwise(columns)
        ]
    return regions


def write_host_parts(url, values, rng, host_count=3, attempt_id=None):
    attempt_id, regions = attempt_id or create_attempt_id(), draw_regions(values.layouts, rng)
    owners = rng.integers(host_count, size=len(regions))
    parts = []
    for host_index in range(host_count):
        sources = [
            build_array_source(region, *values.get_region(region)[1:])
            for region, owner in zip(regions, owners, strict=True)
            if owner == host_index
        ]
        parts += write_part(str(url), values.job, values.layouts, attempt_id, host_index, sources)
    return parts


def publish_parts(url, values, parts, step=5):
    summary = Summary(model_digest=values.get_digest(), stop_reason="completed")
    progress = TrainingProgress(step=step)
    publish_export(
        str(url), values.job, values.layouts, values.dense_layout, parts, summary, progress
    )


def write_sharded_export(url, job, seed=0):
    """Write random values from three hosts with a random plan, and return the values."""
    rng = np.random.default_rng(seed)
    values = draw_model_values(job, rng)
    publish_parts(url, values, write_host_parts(url, values, rng))
    return values


def run_command(*arguments, expected_status=0):
    command = [sys.executable, "-m", "shardembed", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    assert "Traceback" not in result.stderr, result.stderr
    return result
