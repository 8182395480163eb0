"""Pins the stored name, position and default of each field of the stored records.

`stored-schema.json` is the schema of the latest release. Extend it with each release, and never
edit an entry. To rename a Python field, keep its stored name with `msgspec.field(name=...)`. To
rename or remove a job setting, or to change a default, add a rule to `config/stored_job.py`.
"""

import json
from pathlib import Path

import msgspec
from msgspec import inspect

from shardembed.checkpoint.failure_domains import DomainRecord
from shardembed.checkpoint.fencing import RunToken
from shardembed.checkpoint.format.records import CommitHead, Manifest
from shardembed.checkpoint.local_snapshots import LocalSnapshot
from shardembed.checkpoint.relocation.slot_map import StoredSlotMap
from shardembed.cluster.agent.state_directory import DiskIdentity
from shardembed.cluster.common.cluster_state import ClusterState
from shardembed.cluster.common.job_metadata import AgentRecord, GenerationRecord, MemberRecord
from shardembed.config import stored_job
from shardembed.config.job import Job
from shardembed.config.run_record import RunRecord
from shardembed.config.table_source import SnapshotPin
from shardembed.data.input_files.files import InputFile
from shardembed.export.serving.index import ServingIndex
from shardembed.export_format.index import EmptyIndex, ExportIndex
from shardembed.export_format.location import LocationFile
from shardembed.models.graphs.records import ScoringGraphs
from shardembed.telemetry.outcome import Outcome

RECORD_TYPES = {
    "job": Job,
    "head": CommitHead,
    "manifest": Manifest,
    "attachment": ClusterState,
    "export": ExportIndex,
    "member": MemberRecord,
    "generation": GenerationRecord,
    "outcome": Outcome,
    "disk": DiskIdentity,
    "slot_map": StoredSlotMap,
    "serving": ServingIndex,
    "run": RunRecord,
    "run_token": RunToken,
    "agent": AgentRecord,
    "snapshot_pin": SnapshotPin,
    "failure_domain": DomainRecord,
    "local_snapshot": LocalSnapshot,
    "input_file": InputFile,
    "empty_index": EmptyIndex,
    "location": LocationFile,
    "graphs": ScoringGraphs,
}
# Decoding ignores these stored fields. Their names must not be used again.
REMOVED_FIELDS = (
    ".provenance.min_order_time",
    ".provenance.finish_time",
    ".provenance.loss_values",
    ".provenance.samples_hash",
    ".provenance.warm_start_inodes",
    ".is_sliding_window",
    ".has_constant_patterns",
    ".inherited_window.patterns",
    ".inherited_window.settings_hash",
    ".exports.*.raw_labels",
    ".exports.*.raw_outputs",
    ".losses.custom",
    ".losses.unpenalized",
    ".losses.reference",
    ".baseline.has_changed_loss",
    ".baseline.requires_varied_labels",
    ".baseline.may_rescale_penalty",
    ".baseline.offset_invariant_labels",
)
SCHEMA_PATH = Path(__file__).with_name("stored-schema.json")


def iterate_fields(node, path):
    is_record = isinstance(node, inspect.StructType | inspect.NamedTupleType)
    if is_record and (node.cls is not Job or path == "job"):
        for index, field in enumerate(node.fields):
            key = f"{path}.{field.encode_name}"
            description = {"index": index} if getattr(node, "array_like", True) else {}
            if field.required:
                description["required"] = True
            elif field.default is not msgspec.NODEFAULT and not isinstance(
                field.default, msgspec.Struct
            ):
                description["default"] = json.loads(msgspec.json.encode(field.default))
            yield key, description
            yield from iterate_fields(field.type, key)
    elif isinstance(node, inspect.UnionType):
        for member in node.types:
            yield from iterate_fields(member, path)
    elif isinstance(node, inspect.CollectionType):
        yield from iterate_fields(node.item_type, f"{path}.*")
    elif isinstance(node, inspect.DictType):
        yield from iterate_fields(node.value_type, f"{path}.*")


def build_schema():
    return {
        key: description
        for name, record_type in RECORD_TYPES.items()
        for key, description in iterate_fields(inspect.type_info(record_type), name)
    }


def test_released_fields_keep_their_name_index_and_default():
    schema = build_schema()
    rules = (*stored_job.RENAMED_SETTINGS, *stored_job.REMOVED_SETTINGS)
    for key, value in stored_job.ADDED_SETTINGS.items():
        if value != "unrecorded":  # A record that lacks the setting gets this, not the default.
            schema[f"job.{key}"]["default"] = value
    for key, expected in json.loads(SCHEMA_PATH.read_text()).items():
        if key.endswith(REMOVED_FIELDS):
            assert key not in schema
        elif not any(f"{key}.".startswith(f"job.{rule}.") for rule in rules):
            assert key in schema, f"the stored field {key} was renamed or removed"
            expected.pop("required", None)
            assert schema[key] | expected == schema[key], key


def test_fields_that_a_released_record_lacks_are_optional():
    released = json.loads(SCHEMA_PATH.read_text())
    released_parents = {key.rpartition(".")[0] for key in released}
    migrated_keys = {f"job.{key}" for key in stored_job.ADDED_SETTINGS} | {
        f"job.{key}".rpartition(".")[0] + f".{name}"
        for key, name in stored_job.RENAMED_SETTINGS.items()
    }
    required_keys = {
        key
        for key, description in build_schema().items()
        if description.get("required") and key.rpartition(".")[0] in released_parents
    }
    assert required_keys - released.keys() - migrated_keys == set()
