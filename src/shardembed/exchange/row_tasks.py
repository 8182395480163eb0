"""The task kernels that write a host's rows: updates and moved rows."""

import numpy as np

from shardembed.engine.kernels.state import INSTANCE, TASK_FINISHED, WORKER, set_task_resumable
from shardembed.engine.kernels.tasks import get_engine, locate_settings
from shardembed.exchange.sums.installs import install_vectors
from shardembed.exchange.sums.lists import get_task_range
from shardembed.exchange.sums.updates import update_rows
from shardembed.exchange.task_arguments import (
    TASK_COST,
    get_cost,
    get_group_range,
    get_vector_lists,
    view_array,
    view_sums,
)
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, view_record
from shardembed.numerics.optimizers import UPDATE_RULE
from shardembed.system.addresses import Address

# `rules`, `scales` and `pre_images` are the arena offsets of those arguments of `update_rows`.
# `failure` is 0, or the offset of a word that receives a task's failure, which then ends nothing.
ROW_GROUP = define_record("argument", "group", "rules", "scales", "pre_images", "failure")


@inline_kernel
def get_row_group(instance: int) -> Record:
    return view_record(locate_settings(instance), ROW_GROUP)


@kernel
def count_row_tasks(instance: int) -> int:
    settings = get_row_group(instance)
    lists = get_vector_lists(instance, settings.argument)
    start, stop = get_group_range(instance, lists.group_starts, settings.group, 1)
    return -(-get_cost(view_sums(instance, lists), start, stop) // TASK_COST)


@inline_kernel
def select_task_sums(worker: Record) -> tuple:
    """Return the leading arguments of the kernels of `exchange.sums`, for the claimed task."""
    instance, settings = worker.instance, get_row_group(worker.instance)
    lists = get_vector_lists(instance, settings.argument)
    sums, references = view_sums(instance, lists), view_array(instance, lists.references, np.int64)
    first, last = get_group_range(instance, lists.group_starts, settings.group, 1)
    task_count = view_record(instance, INSTANCE).task_count
    start, stop = get_task_range(sums.starts, first, last, worker.task, task_count)
    return get_engine(instance).base, worker.scratch, sums, references, start, stop


@kernel
def update_row_group(worker_address: Address) -> int:
    """Fail with the index of a shard whose result is out of range."""
    worker = view_record(worker_address, WORKER)
    instance, settings = worker.instance, get_row_group(worker.instance)
    base, scratch, sums, references, start, stop = select_task_sums(worker)
    rules = view_array(instance, settings.rules, UPDATE_RULE)
    scales = view_array(instance, settings.scales, np.float64)
    no_square_sums = view_array(instance, 0, np.float32)[:0]
    set_task_resumable(worker, True)
    failed_shard = update_rows(
        base,
        scratch,
        sums,
        references,
        start,
        stop,
        rules,
        scales,
        no_square_sums,
        settings.pre_images,
        worker.task_progress,
    )
    if failed_shard >= 0 and not settings.failure:
        return ~failed_shard
    if failed_shard >= 0:
        view_array(instance, settings.failure, np.int64)[0] = ~failed_shard
    return TASK_FINISHED


@kernel
def count_failures(instance: int) -> int:
    return int(view_array(instance, get_row_group(instance).failure, np.int64)[0] != 0)


@kernel
def report_failure(worker_address: Address) -> int:
    instance = view_record(worker_address, WORKER).instance
    return view_array(instance, get_row_group(instance).failure, np.int64)[0]


@kernel
def install_row_group(worker_address: Address) -> int:
    """Copy received rows to their targets, which index the floats of the whole arena."""
    worker = view_record(worker_address, WORKER)
    install_vectors(*select_task_sums(worker))
    return TASK_FINISHED
