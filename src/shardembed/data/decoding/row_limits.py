"""Reads evaluation data as an export with smaller tables does."""

from msgspec.structs import replace

from shardembed.config.job import Job


def limit_row_counts(job: Job, row_counts: dict[str, int]) -> Job:
    """Return a job whose evaluation reads an ID beyond its table's row count as null."""
    tables = (
        replace(table, num_embeddings=row_counts.get(table.name, table.num_embeddings))
        for table in job.tables
    )
    return replace(job, tables=tuple(tables))
