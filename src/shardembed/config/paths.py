"""The settings of a job that are paths or URLs."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import TableSource


def map_paths(job: Job, convert_path: Callable[[str], str]) -> Job:
    def convert(paths: Any) -> Any:
        if isinstance(paths, tuple):
            return tuple(map(convert, paths))
        if isinstance(paths, TableSource):
            return replace(paths, url=convert(paths.url))
        return paths and convert_path(paths)

    return replace(
        job,
        data=replace(job.data, train=convert(job.data.train), eval=convert(job.data.eval)),
        commit=replace(job.commit, url=convert(job.commit.url)),
        tracking=job.tracking and replace(job.tracking, url=convert(job.tracking.url)),
        warm_start=job.warm_start and replace(job.warm_start, path=convert(job.warm_start.path)),
    )
