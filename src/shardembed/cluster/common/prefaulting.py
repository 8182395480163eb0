"""Faults in a host's share of the model before it has a plan. See journal/design/launch-time.md."""

from collections.abc import Callable

from shardembed.calibration.host import read_job_memory
from shardembed.cluster.common.settings import AgentSettings
from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts
from shardembed.planner.cluster import HOST_BYTES, WORKER_BYTES
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.system.threads import start_thread

# Of the memory that the processes leave. The measurements need the rest.
MAX_MEMORY_FRACTION = 0.65


def get_max_early_bytes(settings: AgentSettings) -> float:
    """Return the memory that a host may fill before the coordinator knows how much it has."""
    memory_bytes = read_job_memory() // (settings.local_agent_count or 1)
    process_bytes = HOST_BYTES + settings.worker_count * WORKER_BYTES
    return MAX_MEMORY_FRACTION * max(0, memory_bytes - process_bytes)


def start_prefaulting(
    block: PrefaultedBlock,
    job: Job,
    settings: AgentSettings,
    is_needed: Callable[[], bool] = lambda: True,
) -> None:
    """Only the first call has an effect, and none on agents that share a machine's cores."""
    if settings.local_agent_count:
        return
    layouts = build_table_layouts(job, 0)
    model_bytes = sum(each.row_count * each.get_row_bytes(each.width) for each in layouts)
    share_bytes = model_bytes / settings.min_host_count * (1 + job.commit.buffer_fraction)
    byte_count = int(min(share_bytes, get_max_early_bytes(settings)))
    start_thread("prefault", block.populate_pages, byte_count, is_needed)
