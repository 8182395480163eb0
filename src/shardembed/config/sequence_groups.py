"""Validation of the entries of `[[data.sequences]]`."""

from collections import Counter

from shardembed.config.job import Job, SequenceGroup
from shardembed.config.suggestions import suggest_name
from shardembed.errors import InvalidJobError

# The numbers are stored with padding, in every sample that a host buffers.
MAX_DENSE_VALUE_COUNT = 2**14


def find_feature_error(job: Job, group: SequenceGroup, name: str) -> str | None:
    features = [each for each in job.features if each.name == name]
    if not features:
        hint = suggest_name(name, [each.name for each in job.features])
        return f"features has {name!r}, which is in no table's feature_names. {hint}"
    sequences = [each for each in features if each.pooling == "none"]
    if not sequences:
        return f"{name!r} is a sequence. Remove features.{name}.pooling from its table."
    if any(each.max_length != group.max_length for each in sequences):
        return (
            f"{name!r} has max_length = {group.max_length}. Remove features.{name}.max_length "
            "from its table."
        )
    return None


def find_group_error(job: Job, group: SequenceGroup) -> str | None:
    if not group.column_names:
        return "features and dense_features are both empty."
    if not job.model.factory:
        return "the built-in models read no sequences. Set model.factory."
    if job.data.sequence_nulls == "drop":
        return 'data.sequence_nulls = "drop" would misalign its lists. Remove that setting.'
    if (value_count := group.max_length * len(group.dense_features)) > MAX_DENSE_VALUE_COUNT:
        return (
            f"max_length times the number of dense_features is {value_count}, above the limit of "
            f"{MAX_DENSE_VALUE_COUNT}."
        )
    return next(filter(None, (find_feature_error(job, group, x) for x in group.features)), None)


def validate_sequence_groups(job: Job) -> None:
    groups = job.data.sequences
    for kind, names in {
        "name": [group.name for group in groups],
        "feature": [name for group in groups for name in group.features],
        "dense feature": [name for group in groups for name in group.dense_features],
    }.items():
        for name, count in Counter(names).items():
            if count > 1:
                raise InvalidJobError(f"data.sequences has the {kind} {name!r} {count} times.")
    for group in groups:
        if error := find_group_error(job, group):
            raise InvalidJobError(f"data.sequences.{group.name}: {error}")
