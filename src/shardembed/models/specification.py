"""The description of the inputs and outputs that a model factory receives."""

from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Feature, Job, SequenceGroup
from shardembed.errors import InvalidJobError
from shardembed.models.layout import LengthPattern

MAX_SYNTHETIC_SAMPLE_COUNT = 256


class FeatureColumns(NamedTuple):
    """Properties of all features, as arrays for kernels."""

    widths: NDArray[np.int64]
    is_weighted: NDArray[np.bool_]
    is_mean: NDArray[np.bool_]
    is_sequence: NDArray[np.bool_]
    is_per_id: NDArray[np.bool_]
    # The first column of each feature in the padded tensor. Sequences take no columns.
    padded_starts: NDArray[np.int64]


class ModelSpec:
    """The shapes of a job's samples."""

    def __init__(self, job: Job) -> None:
        self.features = job.features
        self.has_sequence_masks = bool(job.masked_feature_indices)
        self.dense_feature_names = job.data.dense_features
        self.sequence_groups = job.data.sequences
        self.sequence_value_count = job.data.sequence_value_count
        self.label_names = job.data.label_names
        self.table_names = [table.name for table in job.tables]
        self.length_pattern: LengthPattern = "independent"  # Of the fixed micro-batches.
        self.requires_full_micro_batches = False  # Whether the model rejects smaller ones.
        self._full_sample_count = min(job.training.micro_batch_size, job.training.batch_size)
        # Their labels, if `model.loss` rejects 0 or 1: [sample_count, label_count].
        self.training_labels: NDArray[np.float32] | None = None
        self._feature_indices: dict[str, list[int]] = {}
        for index, feature in enumerate(self.features):
            self._feature_indices.setdefault(feature.name, []).append(index)

    @property
    def dense_feature_count(self) -> int:
        return len(self.dense_feature_names)

    @property
    def label_count(self) -> int:
        return len(self.label_names)

    @property
    def padded_width(self) -> int:
        """The width of `EmbeddingBatch.get_padded()`."""
        return int(self.columns.padded_starts[-1])

    @cached_property
    def columns(self) -> FeatureColumns:
        features = self.features
        widths = np.array([feature.embedding_dim for feature in features], np.int64)
        is_sequence = np.array([feature.pooling == "none" for feature in features], np.bool_)
        return FeatureColumns(
            widths=widths,
            is_weighted=np.array([item.weight_column is not None for item in features], np.bool_),
            is_mean=np.array([feature.pooling == "mean" for feature in features], np.bool_),
            is_sequence=is_sequence,
            is_per_id=np.array([feature.is_per_id for feature in features], np.bool_),
            padded_starts=np.concatenate([[0], np.cumsum(widths * ~is_sequence)]),
        )

    @cached_property
    def has_pooling_weights(self) -> bool:
        """Whether any feature has mean pooling or per-ID weights."""
        return bool((self.columns.is_mean | self.columns.is_weighted).any())

    def get_synthetic_sample_count(self, limit: int = MAX_SYNTHETIC_SAMPLE_COUNT) -> int:
        """Return the size of a fixed micro-batch: at most `limit` if the model accepts that."""
        count = self._full_sample_count
        return count if self.requires_full_micro_batches else min(count, limit)

    def list_unbounded_sequences(self) -> list[int]:
        """Return the indices of the features whose padded length depends on the micro-batch."""
        return [i for i, x in enumerate(self.features) if x.pooling == "none" and not x.max_length]

    def describe_unbounded_sequences(self) -> str:
        names = (self.features[index].name for index in self.list_unbounded_sequences())
        return ", ".join(f"feature {name!r}" for name in names)

    def get_sequence_group(self, name: str) -> SequenceGroup:
        return self.sequence_groups[self.get_group_index(name)]

    def get_sequence_width(self, name: str) -> int:
        """Return the sum of the `embedding_dim` of the features of the group `name`."""
        indices = self.list_group_features(self.get_sequence_group(name))
        return sum(self.features[index].embedding_dim for index in indices)

    def get_group_index(self, name: str) -> int:
        names = [group.name for group in self.sequence_groups]
        if name not in names:
            raise InvalidJobError(
                f"the model reads the sequence group {name!r}, but data.sequences has: {names}"
            )
        return names.index(name)

    def list_group_features(self, group: SequenceGroup) -> list[int]:
        """Return indices into `features`, in the order of `group.features` and then of tables."""
        indices = (index for name in group.features for index in self._feature_indices[name])
        return [index for index in indices if self.features[index].pooling == "none"]

    def find_dense_sequence(self, name: str) -> tuple[int, int]:
        """Return the index of the group that has `name`, and its index in `dense_features`."""
        for index, group in enumerate(self.sequence_groups):
            if name in group.dense_features:
                return index, group.dense_features.index(name)
        names = [each for group in self.sequence_groups for each in group.dense_features]
        raise InvalidJobError(
            f"the model reads the dense sequence {name!r}, but the dense_features of "
            f"data.sequences are: {names}"
        )

    def get_feature(self, name: str, table: str | None = None) -> Feature:
        return self.features[self.get_feature_index(name, table)]

    def get_feature_index(self, name: str, table: str | None = None) -> int:
        """Return the index into `features`. `table` is required if `name` feeds several tables."""
        tables = {
            self.table_names[self.features[index].table_index]: index
            for index in self._feature_indices.get(name, ())
        }
        if table is None and len(tables) == 1:
            return next(iter(tables.values()))
        if table is not None and table in tables:
            return tables[table]
        if not tables:
            names = list(self._feature_indices)
            listed = ", ".join(names[:10]) + (", ..." if len(names) > 10 else "")
            raise InvalidJobError(f"the model reads feature {name!r}, but the job has: {listed}")
        raise InvalidJobError(
            f"the model reads feature {name!r} with table={table!r}; "
            f"expected table to be one of {list(tables)}"
        )
