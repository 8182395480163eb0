"""Applies a filter to another snapshot of its table, in which columns may have other names."""

import functools
from collections.abc import Iterable, Iterator, Mapping

from sqlglot import exp

from shardembed.config.table_source import TableSource
from shardembed.data.warehouse.filters import parse_filter
from shardembed.data.warehouse.snapshot import TableColumn
from shardembed.data.warehouse.tables import CACHED_SNAPSHOT_COUNT, import_format

ColumnPath = tuple[str, ...]


def iterate_column_paths(columns: Iterable[TableColumn]) -> Iterator[tuple[str, ColumnPath]]:
    """A Delta column without a field ID is identified by its physical name."""
    for column in columns:
        column_id = column.stored_names[0] if column.field_id is None else str(column.field_id)
        yield column_id, (column.name,)
        for child_id, path in iterate_column_paths(column.children):
            yield f"{column_id}/{child_id}", (column.name, *path)


@functools.lru_cache(CACHED_SNAPSHOT_COUNT)
def read_column_paths(source: TableSource) -> dict[str, ColumnPath]:
    """Return the path of each column and struct field of the pinned `source`, by its ID."""
    return dict(iterate_column_paths(import_format(source).read_columns(source)))


def get_column_name(column: exp.Column) -> str:
    return ".".join(part.name for part in column.parts)


def find_column_ids(source: TableSource, text: str | None) -> dict[str, str]:
    """Return the ID that each column of the filter `text` has in `source`, by its name."""
    if text is None:
        return {}
    names = set(map(get_column_name, parse_filter(text).find_all(exp.Column)))
    paths = read_column_paths(source).items()
    return {name: column_id for column_id, path in paths if (name := ".".join(path)) in names}


def translate_filter(
    source: TableSource, text: str | None, column_ids: Mapping[str, str]
) -> list[str]:
    """Return the terms of the conjunction `text` whose columns `source` has."""
    if text is None:
        return []
    paths, root, terms = read_column_paths(source), parse_filter(text).unnest(), []
    for term in list(root.flatten()) if isinstance(root, exp.And) else [root]:
        columns = list(term.find_all(exp.Column))
        new_paths = [paths.get(column_ids.get(get_column_name(each), "")) for each in columns]
        if all(new_paths):
            for column, path in zip(columns, filter(None, new_paths), strict=True):
                parts = [exp.to_identifier(name, quoted=True) for name in reversed(path)]
                column.args.clear()
                for key, part in zip(("this", "table", "db", "catalog"), parts, strict=False):
                    column.set(key, part)
            terms.append(f"({term.sql(comments=False)})")
    return terms
