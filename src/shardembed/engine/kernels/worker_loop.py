"""The loop in which a worker serves sockets, runs the most urgent task and releases successors."""

from shardembed.engine.kernels.polling import serve_events, wait_for_events
from shardembed.engine.kernels.scheduler import claim_task, end_sleep, finish_task, wake_worker
from shardembed.engine.kernels.state import (
    ENGINE,
    INSTANCE,
    NODE,
    SLOT,
    TASK_FINISHED,
    WORKER,
    set_task_resumable,
)
from shardembed.engine.kernels.timing import end_span
from shardembed.jit.checked_calls import FAILED_CALL
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, call_function, view_record
from shardembed.jit.system_calls import call_eventfd_write, call_usleep
from shardembed.system.addresses import Address

# Why `run_tasks` returns.
PYTHON_TASK, FAILED_TASK, ENGINE_ENDED = range(3)
# A sleeping worker renews its start time this often, which shows that it has not been suspended.
SLEEP_MILLISECONDS = 100
MIN_STANDBY_MICROSECONDS, MAX_STANDBY_MICROSECONDS = 1000, 32000


@inline_kernel
def has_ended(engine: Record) -> bool:
    return engine.failed_connection != 0 or (engine.is_stopping and not engine.unsent_frame_count)


@inline_kernel
def get_claimed_node(worker: Record) -> Record:
    return view_record(view_record(worker.instance, INSTANCE).node, NODE)


@inline_kernel
def wait_for_task(worker: Record) -> bool:
    """Serve events until this worker has claimed a task. Return False if the engine ends first."""
    engine, active_time = view_record(worker.engine, ENGINE), worker.start_time
    event_count = wait_for_events(worker, 0)
    while True:
        if serve_events(worker, event_count):
            active_time = worker.start_time
        if has_ended(engine):
            call_eventfd_write(worker.wake_event, 1)
            return False
        will_sleep = worker.start_time - active_time >= engine.spin_nanoseconds
        will_sleep = will_sleep and not worker.unflushed_count
        is_claimed = claim_task(worker, will_sleep)
        if worker.unflushed_count and not (is_claimed and get_claimed_node(worker).batches_frames):
            worker.must_flush = 1
            serve_events(worker, 0)
        if is_claimed:
            return True
        event_count = wait_for_events(worker, SLEEP_MILLISECONDS * will_sleep)
        if will_sleep:
            end_sleep(engine)


@kernel
def run_tasks(worker_address: Address) -> int:
    """Finish the claimed task, if there is one, and run tasks until one needs the interpreter."""
    worker = view_record(worker_address, WORKER)
    while True:
        set_task_resumable(worker, False)
        if worker.instance and worker.task_result <= 0:
            return FAILED_TASK
        if worker.instance and worker.task_result == TASK_FINISHED:
            instance = view_record(worker.instance, INSTANCE)
            node, slot = view_record(instance.node, NODE), view_record(instance.slot, SLOT)
            finish_task(worker, instance, end_span(worker, node.index, slot.iteration))
        worker.instance = 0
        if not wait_for_task(worker):
            return ENGINE_ENDED
        if view_record(worker.instance, INSTANCE).task_count == FAILED_CALL:
            set_task_resumable(worker, False)
            worker.task_result = 0
            return FAILED_TASK
        function = get_claimed_node(worker).run_function
        if not function or view_record(worker.engine, ENGINE).returns_every_task:
            return PYTHON_TASK
        set_task_resumable(worker, False)
        worker.task_result = call_function(function, worker_address)


@kernel
def run_standby_poller(worker_address: Address) -> int:
    """Serve the sockets whenever all workers are in long tasks, until the engine ends."""
    worker = view_record(worker_address, WORKER)
    engine, microseconds = view_record(worker.engine, ENGINE), MIN_STANDBY_MICROSECONDS
    while not has_ended(engine):
        task_count = engine.finished_task_count
        call_usleep(microseconds)
        if engine.finished_task_count != task_count:
            microseconds = MIN_STANDBY_MICROSECONDS
        elif engine.sleeping_count:
            microseconds = min(2 * microseconds, MAX_STANDBY_MICROSECONDS)
        elif serve_events(worker, wait_for_events(worker, SLEEP_MILLISECONDS)):
            microseconds = MIN_STANDBY_MICROSECONDS
            wake_worker(worker)
    call_eventfd_write(worker.wake_event, 1)
    return 0
