"""Real Delta and Iceberg tables, written by their libraries."""

import base64
import datetime
import json
import os
import struct
import uuid
from pathlib import Path

import deltalake
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import load_catalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.utils.config import Config
from pyroaring import BitMap64

from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches

BASE85_ALPHABET = (
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~"
)
Z85_ALPHABET = (
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
)
DELETION_VECTOR_MAGIC = 1681511377


class DeltaWriter:
    """deltalake cannot rename columns or write deletion vectors, so those follow the protocol."""

    def __init__(self, url, schema, partition_names=()):
        self.url = str(url)
        self.source = {"format": "delta", "url": self.url}
        self._options = {"aws_allow_http": "true"} if "://" in self.url else None
        properties = {"delta.enableDeletionVectors": "true", "delta.columnMapping.mode": "name"}
        deltalake.write_deltalake(
            self.url,
            schema.empty_table(),
            partition_by=list(partition_names),
            configuration=properties,
            storage_options=self._options,
        )

    def load_table(self):
        return deltalake.DeltaTable(self.url, storage_options=self._options)

    def append_rows(self, rows):
        rows = rows.combine_chunks()  # deltalake writes batches in any order.
        deltalake.write_deltalake(self.url, rows, mode="append", storage_options=self._options)

    def read_rows(self, condition=None):
        table = self.load_table()
        return pa.table(table.scan(predicate=condition)).cast(pa.schema(table.schema().to_arrow()))

    def compact_files(self):
        rows = self.read_rows()
        deltalake.write_deltalake(self.url, rows, mode="overwrite", storage_options=self._options)

    def expire_snapshots(self):
        self.load_table().vacuum(0, dry_run=False, enforce_retention_duration=False)

    def _list_actions(self, kind):
        paths = sorted(Path(self.url).glob("_delta_log/*.json"))
        lines = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
        return [line[kind] for line in lines if kind in line]

    def _commit_actions(self, *actions):
        path = Path(self.url) / f"_delta_log/{self.load_table().version() + 1:020}.json"
        path.write_text("\n".join(map(json.dumps, actions)))

    def _edit_fields(self, edit):
        metadata = self._list_actions("metaData")[-1]
        schema = json.loads(metadata["schemaString"])
        edit(schema["fields"], metadata["configuration"])
        self._commit_actions({"metaData": metadata | {"schemaString": json.dumps(schema)}})

    def rename_column(self, name, new_name):
        def rename_field(fields, _):
            for part in name.split("."):
                field = next(each for each in fields if each["name"] == part)
                fields = isinstance(field["type"], dict) and field["type"].get("fields")
            field["name"] = new_name

        self._edit_fields(rename_field)

    def add_integer_column(self, name):
        def add_field(fields, configuration):
            field_id = int(configuration["delta.columnMapping.maxColumnId"]) + 1
            configuration["delta.columnMapping.maxColumnId"] = str(field_id)
            metadata = {
                "delta.columnMapping.id": field_id,
                "delta.columnMapping.physicalName": f"col-{field_id}",
            }
            fields.append({"name": name, "type": "long", "nullable": True, "metadata": metadata})

        self._edit_fields(add_field)

    def replace_type(self, name, new_name):
        def replace_types(fields, _):
            fields[:] = json.loads(json.dumps(fields).replace(name, new_name))

        self._edit_fields(replace_types)

    def delete_first_file_rows(self, indices):
        add = self._list_actions("add")[0]
        content = struct.pack("<I", DELETION_VECTOR_MAGIC) + BitMap64(indices).serialize()
        text = base64.b85encode(content, pad=True).translate(
            bytes.maketrans(BASE85_ALPHABET, Z85_ALPHABET)
        )
        vector = {
            "storageType": "i",
            "pathOrInlineDv": text.decode(),
            "sizeInBytes": len(content),
            "cardinality": len(indices),
        }
        self._commit_actions(
            {"remove": {"path": add["path"], "dataChange": True, "deletionTimestamp": 0}},
            {"add": add | {"deletionVector": vector}},
        )


class IcebergWriter:
    """The environment configures its catalog, for this process and its children."""

    def __init__(self, url, schema, partition_names, catalog_path, monkeypatch):
        self.url, name = str(url), f"test{uuid.uuid4().hex}"
        self.source = {"format": "iceberg", "catalog": name, "table": "ads.clicks"}
        properties = {"type": "sql", "uri": f"sqlite:///{catalog_path}", "warehouse": self.url}
        for key, value in properties.items():
            monkeypatch.setenv(f"PYICEBERG_CATALOG__{name.upper()}__{key.upper()}", value)
        monkeypatch.setattr("pyiceberg.catalog._ENV_CONFIG", Config())
        if self.url.startswith("s3://"):
            endpoint, region = os.environ["AWS_ENDPOINT_URL"], os.environ["AWS_REGION"]
            properties |= {"s3.endpoint": endpoint, "s3.region": region}
        catalog = load_catalog(name, **properties)
        catalog.create_namespace("ads")
        self.table = catalog.create_table("ads.clicks", schema)
        with self.table.update_spec() as update:
            for partition_name in partition_names:
                update.add_identity(partition_name)

    def append_rows(self, rows):
        self.table.append(rows)

    def read_rows(self, condition=None):
        return self.table.scan(condition or "true").to_arrow()

    def compact_files(self):
        self.table.overwrite(self.read_rows())

    def expire_snapshots(self):
        snapshot_ids = [each.snapshot_id for each in self.table.snapshots()[:-1]]
        self.table.maintenance.expire_snapshots().by_ids(snapshot_ids).commit()

    def rename_column(self, name, new_name):
        self.table.update_schema().rename_column(name, new_name).commit()

    def add_integer_column(self, name):
        self.table.update_schema().union_by_name(pa.schema({name: pa.int64()})).commit()

    def delete_first_file_rows(self, indices, content=DataFileContent.POSITION_DELETES):
        """pyiceberg's own deletes rewrite the file."""
        scan = self.table.scan(snapshot_id=self.table.snapshots()[0].snapshot_id)
        data_file = next(iter(scan.plan_files())).file
        path = Path(self.url) / f"{uuid.uuid4()}-deletes.parquet"
        paths = [data_file.file_path] * len(indices)
        pq.write_table(pa.table({"file_path": paths, "pos": indices}), path)
        delete_file = DataFile.from_args(
            content=content,
            file_path=str(path),
            file_format=FileFormat.PARQUET,
            partition=data_file.partition,
            record_count=len(indices),
            file_size_in_bytes=path.stat().st_size,
        )
        delete_file.spec_id = data_file.spec_id
        with (
            self.table.transaction() as transaction,
            transaction.update_snapshot().fast_append() as update,
        ):
            update.append_data_file(delete_file)


def create_table(table_format, url, schema, partition_names, directory, monkeypatch):
    if table_format == "delta":
        return DeltaWriter(url, schema, partition_names)
    return IcebergWriter(url, schema, partition_names, directory / "catalog.db", monkeypatch)


def create_rows(day, first_row, row_count=40):
    numbers = np.arange(first_row, first_row + row_count)
    start = datetime.datetime(2027, 1, day)
    return pa.table(
        {
            "dt": pa.array([start.date()] * row_count),
            "time": [start + datetime.timedelta(seconds=int(each)) for each in numbers],
            "row": numbers,
            "item": [[int(each) % 11] * (each % 3) for each in numbers],
            "user": [{"country": [None, "DE", "a b/%"][each % 3], "age": each} for each in numbers],
            "score": pa.array(numbers % 7, mask=numbers % 5 == 0),
            "label": numbers % 2,
        }
    )


def read_row_numbers(job):
    batches = iterate_batches(job, list_dataset(job, "train"), "train")
    return [int(each) for batch in batches for each in batch.dense.ravel()]
