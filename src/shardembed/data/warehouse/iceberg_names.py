"""The names that the columns of an Iceberg table have in files without field IDs.

The name mapping is a table property, so only the current one exists. When a name passes from one
column to another, the mapping follows. The schemas, which remain, show its earlier owner.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from pyiceberg.table.metadata import TableMetadata
from pyiceberg.table.name_mapping import MappedField
from pyiceberg.types import IcebergType, ListType, StructType

ROOT_ID = -1
# The ID of the parent field, and the name below it.
ScopedName = tuple[int, str]


def iterate_mapped_names(
    fields: Iterable[MappedField], parent_id: int = ROOT_ID
) -> Iterator[tuple[ScopedName, int]]:
    for field in fields:
        if field.field_id is not None:
            yield from (((parent_id, name), field.field_id) for name in field.names)
            yield from iterate_mapped_names(field.fields, field.field_id)


def iterate_schema_names(
    data_type: IcebergType, parent_id: int = ROOT_ID
) -> Iterator[tuple[ScopedName, int]]:
    if isinstance(data_type, ListType):
        yield from iterate_schema_names(data_type.element_type, data_type.element_id)
    for field in data_type.fields if isinstance(data_type, StructType) else ():
        yield (parent_id, field.name), field.field_id
        yield from iterate_schema_names(field.field_type, field.field_id)


def find_stored_names(metadata: TableMetadata, schema_id: int) -> dict[int, list[str]]:
    """Return the mapped names of each field ID, as they were while `schema_id` was current."""
    mapping = metadata.name_mapping()
    owners = dict(iterate_mapped_names(mapping.root if mapping else ()))
    if owners and schema_id != metadata.current_schema_id:
        earlier_owners, all_owners = {}, defaultdict[ScopedName, set[int]](set)
        for schema in sorted(metadata.schemas, key=lambda each: each.schema_id):
            for name, field_id in iterate_schema_names(schema.as_struct()):
                all_owners[name].add(field_id)
                if schema.schema_id <= schema_id:
                    earlier_owners[name] = field_id
        owners |= {name: each for name, each in earlier_owners.items() if len(all_owners[name]) > 1}
    names = defaultdict[int, list[str]](list)
    for (_, stored_name), field_id in owners.items():
        names[field_id].append(stored_name)
    return names
