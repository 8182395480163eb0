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
from shardembed.system.linux import get_core_count
from shardembed.system.prefaulted_block import CHUNK_BYTES, PrefaultedBlock
from shardembed.system.threads import set_niceness, start_thread

# Of the memory that the processes leave. The measurements need the rest.
MAX_MEMORY_FRACTION = 0.65
# Of that limit, while a job that has no commit checks its model and lists its input.
LAUNCH_FRACTION = 0.5
# Of the machine's memory, which other agents may be prefaulting too.
MIN_AVAILABLE_FRACTION = 0.2
PREFAULT_NICENESS = 19
MAX_THREAD_COUNT = 32

# The agent's start without and with commits on its disk, and the end of `Host.prepare_job`.
Stage = Literal["launch", "restart", "prepared"]


def get_max_early_bytes(settings: AgentSettings) -> float:
    """Return the memory that a host may fill before the coordinator knows how much it has."""
    memory_bytes = read_job_memory() // (settings.local_agent_count or 1)
    process_bytes = HOST_BYTES + settings.worker_count * WORKER_BYTES
    return MAX_MEMORY_FRACTION * max(0, memory_bytes - process_bytes)


def has_free_memory() -> bool:
    memory = psutil.virtual_memory()
    return bool(memory.available > MIN_AVAILABLE_FRACTION * memory.total)


def start_prefaulting(
    block: PrefaultedBlock, job: Job, settings: AgentSettings, stage: Stage
) -> list[Future[None]]:
    """Start one thread per core. A call for a later stage continues where the earlier one ends."""
    layouts = build_table_layouts(job, 0)
    model_bytes = sum(each.row_count * each.get_row_bytes(each.width) for each in layouts)
    share_bytes = model_bytes / settings.min_host_count * (1 + job.commit.buffer_fraction)
    max_bytes = get_max_early_bytes(settings)
    block.reserve_addresses(2 * int(min(share_bytes, max_bytes)))
    byte_count = int(min(share_bytes, max_bytes * (LAUNCH_FRACTION if stage == "launch" else 1)))

    def populate_pages(thread_index: int) -> None:
        # After a restart, a hypervisor still backs the pages of the previous agent for seconds.
        if thread_index or stage != "restart" or settings.local_agent_count:
            set_niceness(PREFAULT_NICENESS)
        block.populate_pages(byte_count, has_free_memory)

    thread_count = min(get_core_count(), MAX_THREAD_COUNT, byte_count // CHUNK_BYTES)
    return [start_thread("prefault", populate_pages, index) for index in range(thread_count)]
