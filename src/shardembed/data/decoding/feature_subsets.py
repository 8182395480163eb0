"""Decodes the features of a job in two subsets, and merges their bags."""

import itertools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch, allocate_bags
from shardembed.data.kernels.bags import Bags


def select_features(job: Job, is_selected: Sequence[bool]) -> Job:
    names: list[list[str]] = [[] for _ in job.tables]
    for feature in itertools.compress(job.features, is_selected):
        names[feature.table_index].append(feature.name)
    tables = zip(job.tables, map(tuple, names), strict=True)
    return replace(job, tables=tuple(replace(t, feature_names=kept) for t, kept in tables if kept))


def merge_bags(
    parts: Sequence[Bags | None], part_indices: Sequence[int], sample_count: int
) -> Bags:
    """Feature `i` is the next one of `parts[part_indices[i]]`. No part has weights."""
    id_count = sum(len(part[1]) for part in parts if part)
    offsets, ids, weights = allocate_bags(len(part_indices) * sample_count, id_count, False)
    next_bags, bag, id_start = [0] * len(parts), 0, 0
    for part_index, run in itertools.groupby(part_indices):
        part, first_bag = parts[part_index], next_bags[part_index]
        assert part
        bag_count = len(list(run)) * sample_count
        part_offsets = part[0][first_bag : first_bag + bag_count + 1]
        np.add(part_offsets, id_start - part_offsets[0], out=offsets[bag : bag + bag_count + 1])
        ids[id_start : offsets[bag + bag_count]] = part[1][part_offsets[0] : part_offsets[-1]]
        next_bags[part_index] += bag_count
        bag += bag_count
        id_start = int(offsets[bag])
    return offsets, ids, weights


def merge_features(
    job: Job, batches: Sequence[SampleBatch], batch_indices: Sequence[int]
) -> SampleBatch:
    """The labels, weights and dense features are those of the first batch."""
    sample_count, masks = batches[0].sample_count, None
    offsets, ids, _ = merge_bags([each.bags for each in batches], batch_indices, sample_count)
    if mask_indices := [batch_indices[index] for index in job.masked_feature_indices]:
        masks = merge_bags([each.sequence_masks for each in batches], mask_indices, sample_count)
    return batches[0]._replace(offsets=offsets, ids=ids, sequence_masks=masks)
