"""The features whose value a default can supply. Such a value counts as null."""

from shardembed.config.job import Job
from shardembed.config.transforms import resolve_transforms
from shardembed.data.decoding.nested import get_vector_name
from shardembed.data.decoding.partitions import parse_hive_partitions
from shardembed.data.input_files.files import InputFile
from shardembed.data.listing import Listing, locate_listed_file
from shardembed.data.statistics.counts import list_dense_names


def list_counted_names(job: Job) -> list[str]:
    """Return the column of each element of `InputStatistics.features`."""
    return [*(feature.name for feature in job.features), *list_dense_names(job)]


def list_dependent_indices(job: Job, column_names: set[str]) -> list[int]:
    """Return the indices of the counted features that read one of the stored `column_names`."""
    return [
        index
        for index, name in enumerate(list_counted_names(job))
        for sources in [resolve_transforms(job.data.transforms, [name])[1]]
        if not column_names.isdisjoint([*sources, *map(get_vector_name, sources)])
    ]


def list_features_with_defaults(job: Job) -> set[str]:
    names = list_counted_names(job)
    indices = list_dependent_indices(job, set(job.data.column_defaults))
    return {*job.defaulted_feature_names, *(names[index] for index in indices)}


def list_missing_columns(job: Job, listing: Listing, file: InputFile) -> frozenset[str]:
    """Return the columns that `data.column_defaults` supplies in `file`."""
    defaults = job.data.column_defaults
    names = {x for x, _ in file.partition_values if x in defaults or get_vector_name(x) in defaults}
    if not names:
        return frozenset()
    url, _, table_file = locate_listed_file(job, listing, file)
    return frozenset(
        names.difference(table_file.constants if table_file else parse_hive_partitions(url))
    )
