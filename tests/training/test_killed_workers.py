"""Without pre-images, the replacement of a killed worker lets all hosts finish the open step."""

import contextlib
import functools
import gc
import os
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import psutil
import pytest

from shardembed.engine.kernels.state import INSTANCE, SLOT_COUNT, SOCKET_CALL
from shardembed.errors import WorkerError
from shardembed.exchange.routing import list_routes
from shardembed.training.optimizer import split_rows
from tests.support import hosts
from tests.support.inexact_sums import draw_spread_weights
from tests.support.jobs import create_job, draw_samples
from tests.support.mesh import connect_meshes
from tests.training.test_undo import HOST_COUNT, CrashingRun, draw_plan

STEP_COUNT = 40
TABLES = [{"name": name, "num_embeddings": 1500, "embedding_dim": 512} for name in "abc"]
# Only a kill while the worker holds a lock can stall a step in one of these states.
RESUMABLE_STATES = ("writing a row", "encoding vectors", "sending", "receiving")
# It is frequent only among the small messages of relocation.
SECOND_FRAME_STATE = "encoding a second frame"
STALL_SECONDS = 1


def describe_worker(trainer, worker_index):
    """Return one of RESUMABLE_STATES, SECOND_FRAME_STATE or None."""
    layout, arena = trainer._engine._layout, trainer._pool.arena
    worker, base = layout.workers[worker_index][0], trainer._pool.arena_address
    call = arena.get_array(worker["socket_call"] - base, SOCKET_CALL, 1)[0]
    if worker["open_connection"] and call["byte_count"]:
        return "sending" if call["is_sending"] else "receiving"
    if not worker["is_task_resumable"]:
        return None
    offset = worker["instance"] - layout.locate_array(layout.instances)
    name = layout.nodes[offset // (SLOT_COUNT * INSTANCE.itemsize)].name
    progress = arena.get_array(worker["task_progress"] - base, np.int64, 1)[0]
    if name.startswith("update_") and progress % 2:
        return "writing a row"
    if not (name.startswith("send_") and progress):
        return None
    # An even task begins with the first of the two peers, so it has sent that one its frame.
    return "encoding vectors" if worker["task"] % 2 else SECOND_FRAME_STATE


class DrainedRun(CrashingRun):
    def run_generation(self, choose_kill):
        """Stop a worker repeatedly, until `choose_kill` accepts its state. Return both."""
        with (
            connect_meshes(HOST_COUNT, list_routes(self.plan)) as meshes,
            ThreadPoolExecutor(HOST_COUNT) as executor,
            contextlib.ExitStack() as stack,
        ):
            trainers = [self.create_trainer(*pair) for pair in enumerate(meshes)]
            histories = [trainer.start_history(self.progress) for trainer in trainers]
            self.has_stalled = False
            wait_for_steps = functools.partial(self.wait_for_steps, trainers, histories)
            for hooks, trainer in zip(self.hooks, trainers, strict=True):
                hooks.on_step = lambda step: None
                stack.callback(trainer.close)
                stack.callback(trainer.abort)
            futures = [
                executor.submit(self.train, *pair, wait_for_steps=wait_for_steps)
                for pair in enumerate(trainers)
            ]
            host = self.rng.integers(HOST_COUNT)
            state = self.kill_worker(trainers[host], futures[host], choose_kill)
            with contextlib.suppress(WorkerError):
                futures[host].result()
            for trainer in trainers:
                trainer.abort()
            wait(futures)
        return histories, state

    def kill_worker(self, trainer, future, choose_kill):
        index = self.rng.integers(trainer._pool.worker_count)
        process = psutil.Process(trainer._pool.get_worker_pids()[index])
        while not future.done():
            time.sleep(self.rng.random() / 2000)
            if trainer._engine and trainer._engine.drain:
                os.kill(process.pid, signal.SIGSTOP)
                while process.status() != psutil.STATUS_STOPPED:
                    time.sleep(0)
                if choose_kill(state := describe_worker(trainer, index)):
                    os.kill(process.pid, signal.SIGKILL)
                    return state
                os.kill(process.pid, signal.SIGCONT)
        return None

    def wait_for_steps(self, trainers, histories, step_count):
        activity, deadline = None, 0.0
        while min(history.get_finished_step_count() for history in histories) < step_count:
            if activity != (activity := [trainer.get_activity().counter for trainer in trainers]):
                deadline = time.monotonic() + STALL_SECONDS
            if time.monotonic() > deadline:
                self.has_stalled = True
                return
            time.sleep(0.005)


@pytest.mark.parametrize(
    ("optimizer", "is_relocating", "has_expansions"),
    [
        ("rowwise_adagrad", True, False),
        ("rowwise_adagrad", False, False),
        ("adam", False, False),
        ("rowwise_adagrad", False, True),
    ],
)
def test_step_is_finished_after_a_kill_in_each_state(
    tmp_path, monkeypatch, optimizer, is_relocating, has_expansions
):
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", HOST_COUNT)
    create_kill_job = functools.partial(
        create_job,
        tables=TABLES,
        sample_counts=(96 * STEP_COUNT,),
        max_bag_length=12,
        model={"hidden_sizes": [8]},
        training={"batch_size": 96, "micro_batch_size": 16},
        optimizer={"sparse": {"name": optimizer}},
        commit={"pre_images": False},
    )
    job = create_kill_job(tmp_path)
    if has_expansions:
        rng = np.random.default_rng(0)
        columns = draw_samples(job, 96 * STEP_COUNT, rng, max_bag_length=12).to_pydict()
        columns["weight"] = draw_spread_weights(96 * STEP_COUNT, rng)
        job = create_kill_job(
            tmp_path / "spread", train_data=[columns], data={"sample_weight": "weight"}
        )
    expected_digests, rng = hosts.list_reference_digests(job), np.random.default_rng(0)
    finished_counts, stalled_counts = Counter(), Counter()
    states = [*RESUMABLE_STATES, SECOND_FRAME_STATE] if is_relocating else RESUMABLE_STATES

    def choose_kill(state):
        return rng.random() < (0.003 if state is None else finished_counts[state] < 3)

    with hosts.ThreadCluster(job, worker_counts=[2, 3, 1]) as cluster:
        while min(finished_counts[state] for state in states) < 3:
            run = DrainedRun(cluster, draw_plan(rng, cluster.layouts, is_relocating), None, rng)
            while run.progress.step < STEP_COUNT:
                histories, state = run.run_generation(choose_kill)
                digest = run.undo_steps(histories)
                (stalled_counts if run.has_stalled else finished_counts)[state] += 1
                assert max(stalled_counts[state] for state in states) < 3
                if digest is None:
                    assert run.has_stalled
                    break
                assert digest == expected_digests[run.progress.step], run.plan
