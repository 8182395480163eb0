"""The snapshots of a job's tables, in the form that its hosts and commits share."""

from collections.abc import Callable, Mapping

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import InputSources, SnapshotPin, TableSource, list_sources

# The key has no path, since hosts may mount a table at different ones.
SnapshotPins = Mapping[str, SnapshotPin]


def get_pin_key(source_key: str, source: TableSource) -> str:
    return f"{source_key}/{source.table_id}"


def list_table_sources(job: Job) -> list[tuple[str, TableSource]]:
    """Return each table with its key of [data]."""
    return [
        (source_key, source)
        for source_key in ("train", "eval")
        for source in list_sources(getattr(job.data, source_key))
        if isinstance(source, TableSource)
    ]


def get_snapshot_pins(job: Job) -> dict[str, SnapshotPin]:
    return {get_pin_key(key, source): source.get_pin() for key, source in list_table_sources(job)}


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
