"""The size thresholds that may not change a bit of a result, with values that a small job crosses.

With ENVIRONMENT, every Python process lowers them as it imports their modules.
"""

import importlib.machinery
import os
from pathlib import Path

DIRECTORY = Path(__file__).parent
ENVIRONMENT = {"PYTHONPATH": os.pathsep.join(map(str, (DIRECTORY, DIRECTORY.parents[2])))}
# No kernel may read one of these, since the shared cache would keep the compiled value.
THRESHOLDS = {
    "checkpoint.chunk_reads": {
        "MAX_COALESCED_BYTES": 2048,
        "MAX_STRIPED_BYTES": 4096,
        "MAX_COALESCED_CHUNK_COUNT": 3,
        "MAX_GAP_BYTES": 512,
    },
    "checkpoint.compaction": {"MAX_SEGMENT_COUNT": 2, "MAX_UNCHANGED_SEGMENT_COUNT": 2},
    "checkpoint.coordinator": {"MAX_COPIED_MANIFEST_BYTES": 0},
    "checkpoint.files": {"BLOCK_BYTES": 2**12},
    "checkpoint.format.chunks": {"MAX_CHUNK_BYTES": 8192, "MAX_CHUNK_SPAN": 100},
    "checkpoint.format.records": {"MAX_PLAIN_MANIFEST_BYTES": 0},
    "checkpoint.inspection": {"GROUP_BYTES": 50_000},
    "checkpoint.redundancy.byte_queue": {"MAX_BUFFERED_BYTES": 20_000},
    "checkpoint.redundancy.remote": {"MAX_WRITE_BEHIND_FILE_COUNT": 1},
    "checkpoint.redundancy.writer": {"TARGET_BLOCK_BYTES": 2**15},
    "checkpoint.relocation.slot_map": {"BLOCK_SLOT_COUNT": 64},
    "checkpoint.restore": {"RANGE_BYTES": 2**13},
    "checkpoint.snapshot.chunk_batches": {"MAX_BATCH_CHUNK_COUNT": 2},
    "checkpoint.snapshot.page_population": {"PART_BYTES": 4096},
    "checkpoint.snapshot.slot_contents": {"THREAD_SLOT_COUNT": 64},
    "cluster.common.cluster_state": {"MAX_INLINE_FILE_COUNT": 0},
    "cluster.common.listing_queue": {
        "MAX_REQUESTED_GROUP_COUNT": 2,
        "MAX_RETURNED_GROUP_COUNT": 1,
        "COMPARED_GROUP_COUNT": 1,
    },
    "cluster.common.listings": {"MAX_SMALL_FILE_COUNT": 0, "MIN_SLOWLY_HASHED_FILE_BYTES": 0},
    "cluster.coordinator.hosts.responses": {"MIN_TREE_AGENT_COUNT": 1},
    "cluster.coordinator.job_status": {"MAX_SHARED_HOST_COUNT": 1, "MAX_SHARED_TABLE_COUNT": 1},
    "cluster.coordinator.plans.plan_search": {"MIN_PROCESS_HOST_COUNT": 1},
    "cluster.coordinator.plans.planning": {
        "LINK_MEASUREMENT_HOST_COUNT": 2,
        "SAMPLED_HOST_COUNT": 2,
    },
    "cluster.coordinator.rules.action": {"MIN_EARLY_PROBE_COUNT": 2},
    "data.decoding.transforms": {"MAX_PAIR_COUNT": 64},
    "data.description": {"MAX_GROUP_FILE_COUNT": 2},
    "data.formats.columnar": {"MAX_BATCH_ROW_COUNT": 24, "CACHED_FOOTER_COUNT": 1},
    "data.formats.page_decoder": {"MIN_ROW_COUNT": 50, "MAX_GAP_BYTES": 0},
    "data.formats.parquet": {"MIN_THREADED_ROW_COUNT": 1, "MAX_PREBUFFERED_BYTES": 0},
    "data.loading.sample_loader": {"MAX_BUFFERED_BYTES": 1000, "MIN_LOW_PRIORITY_ID_COUNT": 1},
    "engine.task": {"CACHED_RESULT_COUNT": 4},
    "exchange.dense.ranges": {
        "FRAME_ROW_COUNT": 5,
        "MIN_RANGE_VALUE_COUNT": 128,
        "MAX_RANGE_VALUE_COUNT": 512,
    },
    "exchange.dense.routing": {"MIN_PART_ROW_COUNT": 1},
    "exchange.graph": {"FRAME_BYTES": 1024},
    "exchange.keys.manager": {"TASK_QUERY_COUNT": 8},
    "exchange.relay_parts": {"MIN_PART_BYTES": 1},
    "exchange.relay_routing": {"MAX_GROUP_ROW_COUNT": 700},
    "exchange.relocation.location_table": {"EXCHANGED_SLOT_COUNT": 256},
    "exchange.replicas": {"CHECKSUM_RUN_LENGTH": 256},
    "export.inference.requests": {"CHUNK_ROW_COUNT": 16},
    "export.inference.scoring": {"MIN_TASK_ROW_COUNT": 16},
    "export.keys.transfer": {"BLOCK_BUCKET_COUNT": 1},
    "export_format.parts": {"BLOCK_BYTES": 2**12, "PART_BYTES": 2**15},
    "filesystems.file_operations": {"FLUSH_INTERVAL_BYTES": 2**13},
    "models.construction.tensor_copies": {"MIN_MAPPED_BYTES": 1024},
    "models.evaluation.grouped_auc": {"MAX_RECORD_BYTES": 1024},
    "planner.cost.access_profile": {"MIN_GRID_HOST_COUNT": 4, "MAX_ALL_PAIRS_HOST_COUNT": 3},
    "planner.options": {"MAX_SHARD_ROW_COUNT": 700},
    "planner.search": {"MAX_REFINED_HOST_COUNT": 3},
    "storage.commit_sizes": {"MIN_SNAPSHOT_BYTES": 2**12, "SNAPSHOT_STEP_BYTES": 2**12},
    "storage.key_store": {"COPIED_BUCKET_COUNT": 1},
    "storage.shards": {"INITIALIZATION_CHUNK_BYTES": 2**12},
    "system.arena": {"POPULATED_PART_BYTES": 2**21},
    "system.buffers": {"MIN_POOLED_BYTES": 2**12},
    "system.threads": {"BLOCK_ELEMENT_COUNT": 64},
    "training.dense.compiled_nodes": {"MIN_MERGED_WEIGHT_COUNT": 1},
    "training.host.replicas": {"MAX_FILL_PART_BYTES": 2**13},
    "training.lookahead.key_resolution": {"TASK_RESET_COUNT": 4},
    "training.optimizer.split_rows": {"MIN_LATE_UPDATE_HOST_COUNT": 1, "HOSTS_PER_STRIPE": 2},
    "training.passes.early_replies": {"MIN_EARLY_REPLY_HOST_COUNT": 1},
    "transport.call_tree": {"MIN_TREE_HOST_COUNT": 4},
    "transport.frames": {"MAX_FRAME_BYTES": 5000},
}


class ThresholdLoader(importlib.machinery.SourceFileLoader):
    def exec_module(self, module):
        super().exec_module(module)
        vars(module).update(THRESHOLDS[self.name.removeprefix("shardembed.")])


class ThresholdFinder:
    """Other modules get the lowered value too, since they import it after its module has run."""

    def find_spec(self, name, path, target=None):
        package, _, module_name = name.partition(".")
        if package != "shardembed" or module_name not in THRESHOLDS:
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        spec.loader = ThresholdLoader(name, spec.origin)
        return spec
