import asyncio
import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from shardembed.config.loader import load_job
from shardembed.system.arena import Arena
from shardembed.workers.pool import WorkerPool
from shardembed.workers.runtime import Runtime
from shardembed.workers.trace import Tracer
from tests.support.jobs import write_job


def test_coroutine_that_starts_during_the_shutdown_is_not_left_pending(tmp_path):
    late_tasks = []

    async def start_chain(runtime):
        task = runtime.start_coroutine(asyncio.Event().wait())
        task.add_done_callback(
            lambda _: late_tasks.append(runtime.start_coroutine(asyncio.Event().wait()))
        )

    async def run(pool, executor):
        runtime = Runtime(pool, executor, Tracer(0))
        await runtime.run(start_chain(runtime))

    pool = WorkerPool(load_job(write_job(tmp_path)), Arena(), 1, lambda _: None)
    with contextlib.closing(pool), ThreadPoolExecutor(1) as executor:
        pool.describe_model()
        asyncio.run(run(pool, executor))
    assert [task.cancelled() for task in late_tasks] == [True]


def test_thread_that_finishes_while_the_loop_closes_logs_nothing(tmp_path, caplog):
    is_calling, is_closed = threading.Event(), threading.Event()

    async def run(pool, executor):
        runtime = Runtime(pool, executor, Tracer(0))
        call_soon = runtime.loop.call_soon_threadsafe

        def call_after_closing(*arguments):
            is_calling.set()
            is_closed.wait()
            call_soon(*arguments)

        runtime.loop.call_soon_threadsafe = call_after_closing
        may_finish = threading.Event()
        runtime.run_in_thread(may_finish.wait)
        may_finish.set()
        is_calling.wait()
        runtime.scheduler.close()

    pool = WorkerPool(load_job(write_job(tmp_path)), Arena(), 1, lambda _: None)
    with contextlib.closing(pool), ThreadPoolExecutor(1) as executor:
        pool.describe_model()
        asyncio.run(run(pool, executor))
        is_closed.set()
    assert not caplog.records
