"""Faults in a host's share of the model before it has a plan.

See journal/design/time-to-first-step.md.
"""

from concurrent.futures import Future
from typing import Literal

import psutil

from shardembed.calibration.host import read_job_memory
from shardembed.cluster.common.settings import AgentSettings
from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.planner.cluster import HOST_BYTES, WORKER_BYTES
from shardembed.storage.commit_sizes import RESIDENT_BUFFER_FRACTION
from shardembed.system.linux import get_core_count, read_cgroup_memory_fraction
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.system.threads import start_thread

# Of the memory that the processes leave. The model check and the listing need the rest.
MAX_MEMORY_FRACTION = 0.65
# Of that limit, until a job that has no commit has checked its model.
LAUNCH_FRACTION = 0.5
# Left to the compilers of the kernels and the model, until the job is prepared.
COMPILER_BYTES = 768 * 2**20
PLANNING_BYTES = 5 * 2**30  # After the listing, a large host needs at most this for its plan.
# Of the machine's memory and of each cgroup's limit, where other agents may be prefaulting too.
MIN_AVAILABLE_FRACTION = 0.15
# The arrays of `RowTracker` and of relocation reuse the pages that the shards leave.
BOOKKEEPING_ROW_BYTES = 49
SHARE_MARGIN = 1.15  # Plans do not divide the rows evenly.
PREFAULT_NICENESS = 19
MAX_THREAD_COUNT = 32
# A hypervisor divides a busy machine's share among its cores, whatever their nice values. All other
# machines would wait for this one's start.
CORES_PER_EARLY_THREAD = 4

# The agent's start without and with commits on its disk, the end of its imports and of the model
# check, and the end of `Host.prepare_job`.
Stage = Literal["launch", "restart", "started", "prepared"]


def get_unused_bytes(settings: AgentSettings) -> int:
    memory_bytes = read_job_memory() // (settings.local_agent_count or 1)
    return max(0, memory_bytes - HOST_BYTES - settings.worker_count * WORKER_BYTES)


def get_max_early_bytes(settings: AgentSettings) -> float:
    """Return the memory that a host may fill before the coordinator knows how much it has."""
    return MAX_MEMORY_FRACTION * get_unused_bytes(settings)


def has_free_memory() -> bool:
    memory = psutil.virtual_memory()
    available_fraction = min(memory.available / memory.total, 1 - read_cgroup_memory_fraction())
    return bool(available_fraction > MIN_AVAILABLE_FRACTION)


def estimate_share_bytes(job: Job, host_count: int) -> float:
    """Return the memory that a host fills between its plan and its first step."""
    layouts = build_table_layouts(job, 0)
    model_bytes = sum(each.row_count * each.get_row_bytes(each.width) for each in layouts)
    buffer_bytes = model_bytes * job.commit.buffer_fraction * RESIDENT_BUFFER_FRACTION
    bookkeeping_bytes = BOOKKEEPING_ROW_BYTES * sum(each.row_count for each in layouts)
    return SHARE_MARGIN * (model_bytes + bookkeeping_bytes + buffer_bytes) / host_count


def start_prefaulting(
    block: PrefaultedBlock, job: Job, settings: AgentSettings, stage: Stage, dense_bytes: int = 0
) -> Future[None]:
    """A call for a later stage continues where the earlier one ends.

    `dense_bytes` are left to the dense model, which the measurements run in each worker.
    """
    share_bytes = estimate_share_bytes(job, settings.min_host_count)
    unused_bytes = max(0, get_unused_bytes(settings) - dense_bytes)
    max_bytes = max(MAX_MEMORY_FRACTION * unused_bytes, unused_bytes - PLANNING_BYTES)
    block.reserve_addresses(2 * int(min(share_bytes, max_bytes)))
    early_bytes = MAX_MEMORY_FRACTION * max(0, unused_bytes - COMPILER_BYTES)
    limits = {"launch": LAUNCH_FRACTION * early_bytes, "prepared": max_bytes}
    byte_count = int(min(share_bytes, limits.get(stage, early_bytes)))
    thread_count = count_prefault_threads()
    if stage in ("launch", "restart") and not settings.local_agent_count:
        thread_count = max(1, thread_count // CORES_PER_EARLY_THREAD)
    # After a restart, a hypervisor still backs the pages of the previous agent for seconds.
    is_urgent = stage == "restart" and not settings.local_agent_count
    arguments = byte_count, has_free_memory, thread_count, 0 if is_urgent else PREFAULT_NICENESS
    return start_thread("prefault", block.populate_pages, *arguments)


def count_prefault_threads() -> int:
    return min(get_core_count(), MAX_THREAD_COUNT)
