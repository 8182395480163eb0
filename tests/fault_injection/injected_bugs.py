"""Bugs that the fault injection must catch. Each patches the product inside its own processes."""

import functools
import os
import sys
from types import SimpleNamespace

import psutil

INJECTED_BUG_VARIABLE = "FAULT_INJECTION_BUG"
PREFETCHED_STEP_COUNT = 2
EPOCH_END_STEP_COUNT = 16


def remove_fsync():
    os.fsync = lambda descriptor: None


def remove_worker_fence():
    """Start new workers for a rollback, but do not kill those that hang in a task."""
    from shardembed.workers.pool import WorkerPool

    kill_workers = WorkerPool._kill_workers

    def abandon_workers(pool):
        for pid in pool.get_worker_pids():
            if psutil.pid_exists(pid) and psutil.Process(pid).status() == psutil.STATUS_STOPPED:
                del pool.worker_descriptors[pid]
        kill_workers(pool)

    WorkerPool._kill_workers = abandon_workers


def double_gradient():
    """Count one embedding gradient value twice, in every worker that runs step 3."""
    from shardembed.faults import fault_handlers

    def double_value(point, **context):
        if point == "worker.gradients" and context["step"] == 3:
            context["gradients"][:1] *= 2

    fault_handlers.append(double_value)


def resume_from_prefetch_position():
    """After a recovery, read on from the step that had been prefetched at the commit."""
    from shardembed.data.loading.sample_loader import SampleLoader

    initialize = SampleLoader.__init__

    def initialize_ahead(
        loader, job, listing, split, host_index, host_count, start_step, *rest, **options
    ):
        loader.step_offset = PREFETCHED_STEP_COUNT if start_step else 0
        # The shifted position of the partial batch would fail every generation before its first
        # step, instead of changing the model. The next epoch has equal sizes and another order.
        epoch_step_count = -(-listing.sample_count // job.training.batch_size)
        if start_step % epoch_step_count >= epoch_step_count - EPOCH_END_STEP_COUNT:
            loader.step_offset = epoch_step_count * bool(start_step)
        initialize(
            loader,
            job,
            listing,
            split,
            host_index,
            host_count,
            start_step + loader.step_offset,
            *rest,
            **options,
        )
        if collector := loader.collector:  # It would detect the shift, and fail the generation.
            loader.collector = SimpleNamespace(
                add_step=lambda step, counts: collector.add_step(step - loader.step_offset, counts)
            )

    def shift_step(method):
        @functools.wraps(method)
        def call_ahead(loader, step, *arguments):
            is_shifted = sys._getframe(1).f_globals["__name__"] == SampleLoader.__module__
            return method(loader, step + (0 if is_shifted else loader.step_offset), *arguments)

        return call_ahead

    SampleLoader.__init__ = initialize_ahead
    for name in ("get_source_hosts", "read_messages", "get_share"):
        setattr(SampleLoader, name, shift_step(getattr(SampleLoader, name)))


def skip_undo():
    """Commit after a failure without undoing the updates of the unfinished step."""
    from shardembed.storage.pre_images import PreImageLog

    PreImageLog.undo_step = lambda log, step: log.clear_steps()


def disable_watchdog():
    """Leave a hung worker to the progress timeout."""
    from shardembed.cluster.agent.watchdog import Watchdog

    Watchdog.check_executor = lambda watchdog, executor: None


INJECTED_BUGS = {
    "no_fsync": remove_fsync,
    "no_fence": remove_worker_fence,
    "no_undo": skip_undo,
    "no_watchdog": disable_watchdog,
    "doubled_gradient": double_gradient,
    "prefetch_position": resume_from_prefetch_position,
}
