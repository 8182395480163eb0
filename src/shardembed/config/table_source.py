"""An Iceberg or Delta table as an entry of `data.train` or `data.eval`."""

from typing import Annotated, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from shardembed.errors import InvalidJobError


class SnapshotPin(Struct, frozen=True, omit_defaults=True):
    version: int | None = None
    snapshot_id: int | None = None
    schema_id: int | None = None


class TableSource(
    Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    format: Literal["delta", "iceberg"]
    url: str | None = None
    catalog: str | None = None
    table: str | None = None
    filter: Annotated[str, Meta(min_length=1)] | None = None
    # A run sets the remaining fields at its start, unless the job file has them.
    version: Annotated[int, Meta(ge=0)] | None = None  # Of a Delta table.
    snapshot_id: int | None = None  # Of an Iceberg table.
    # An Iceberg schema changes without a new snapshot. None is the schema of `snapshot_id`.
    schema_id: int | None = None
    table_id: str | None = None  # Differs after the table was dropped and created again.

    def __str__(self) -> str:
        name = f"{self.format.capitalize()} table {self.url or self.table}"
        return f"{name} where {self.filter}" if self.filter else name

    @property
    def is_pinned(self) -> bool:
        return self.version is not None or self.snapshot_id is not None

    def get_pin(self) -> SnapshotPin:
        return SnapshotPin(self.version, self.snapshot_id, self.schema_id)

    def apply_pin(self, pin: SnapshotPin) -> "TableSource":
        return replace(
            self, version=pin.version, snapshot_id=pin.snapshot_id, schema_id=pin.schema_id
        )


class TableSelection(Struct, frozen=True):
    """The rows of some partitions of a table's snapshot that match `filter`."""

    table_id: str
    filter: str | None
    partition_hashes: bytes  # 8 bytes each.
    partition_specs: tuple[tuple[str, ...], ...]  # The field names of those partitions.
    # Release 0.5.0 did not record the remaining fields.
    spec_ids: tuple[int, ...] | None = None  # Of those partitions.
    pin: SnapshotPin | None = None
    column_ids: dict[str, str] | None = None  # By name, of the columns in `filter`.


# A path pattern, or a table.
InputSource = str | TableSource
InputSources = InputSource | tuple[InputSource, ...]


def list_sources(sources: InputSources | None) -> tuple[InputSource, ...]:
    return sources if isinstance(sources, tuple) else tuple(filter(None, [sources]))


def validate_table_source(source: TableSource, key: str) -> None:
    is_delta = source.format == "delta"
    foreign_names = ("catalog", "table", "snapshot_id", "schema_id") if is_delta else ("version",)
    for name in foreign_names:
        if getattr(source, name) is not None:
            raise InvalidJobError(f'{key}.{name} does not apply to format = "{source.format}".')
    if bool(source.url) == bool(source.table) or (source.url and source.catalog):
        alternative = "" if is_delta else " to a metadata file, or else catalog and table"
        raise InvalidJobError(f"{key} must set url{alternative}.")
    if source.schema_id is not None and source.snapshot_id is None:
        raise InvalidJobError(f"{key}.schema_id requires snapshot_id.")
