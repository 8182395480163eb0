"""The snapshots of a job's tables, in the form that its hosts and commits share."""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import InputSources, SnapshotPin, TableSource, list_sources

# The key has no path, since hosts may mount a table at different ones.
SnapshotPins = Mapping[str, SnapshotPin]


def list_table_sources(job: Job) -> list[tuple[str, TableSource]]:
    """Return each table with its key of [data]."""
    return [
        (source_key, source)
        for source_key in ("train", "eval")
        for source in list_sources(getattr(job.data, source_key))
        if isinstance(source, TableSource)
    ]


def list_pin_keys(job: Job) -> list[tuple[str, str]]:
    """Return the key of each entry of `list_table_sources`, and that of its table's last entry.

    Entries of one table may name different snapshots. 0.5.0 stored only that of the last one.
    """
    table_keys = [f"{key}/{source.table_id}" for key, source in list_table_sources(job)]
    return [
        (f"{key}/{table_keys[:index].count(key)}" if key in table_keys[index + 1 :] else key, key)
        for index, key in enumerate(table_keys)
    ]


def get_snapshot_pins(job: Job) -> dict[str, SnapshotPin]:
    entries = zip(list_pin_keys(job), list_table_sources(job), strict=True)
    return {key: source.get_pin() for (key, _), (_, source) in entries}


def map_table_sources(job: Job, convert: Callable[[str, TableSource], TableSource]) -> Job:
    def convert_sources(source_key: str, sources: InputSources) -> InputSources:
        converted = tuple(
            convert(source_key, source) if isinstance(source, TableSource) else source
            for source in list_sources(sources)
        )
        return converted if isinstance(sources, tuple) or not converted else converted[0]

    train, evaluation = job.data.train, job.data.eval
    data = replace(
        job.data,
        train=convert_sources("train", train),
        eval=evaluation and convert_sources("eval", evaluation),
    )
    return replace(job, data=data)
