"""After workers are killed in any task, all hosts return to the last step that all finished."""

import contextlib
import gc
import os
import random
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed import faults
from shardembed.config.progress import TrainingProgress
from shardembed.data.listing import list_dataset
from shardembed.errors import WorkerError
from shardembed.exchange.dense import routing as dense_routing
from shardembed.exchange.routing import list_routes
from shardembed.numerics.digest import format_digest
from shardembed.training.hooks import CommitFlags
from shardembed.training.host.host_trainer import HostTrainer
from shardembed.training.optimizer import split_rows
from tests.fault_injection import handler
from tests.support import hosts
from tests.support.arenas import count_populated_bytes
from tests.support.mesh import connect_meshes
from tests.training.test_task_order import (
    STEP_COUNT,
    compute_reference,
    create_job_with_inexact_additions,
)

HOST_COUNT = 3
BLOCK16_SEED = 6


class UndoingHooks(hosts.RecordingHooks):
    """Calls `on_step` after each step, and remembers the slots' entries before each."""

    def __init__(self, store):
        super().__init__(store, lambda count, _: CommitFlags(requests_commit=count % 5 == 2))
        self.earlier_entries, self.on_step = [], None

    def record_moves(self, changes):
        self.earlier_entries.append(self.entries.copy())
        super().record_moves(changes)

    def report_step(self, report):
        super().report_step(report)
        self.on_step(report.progress.step)

    def undo_moves(self, moves):
        for changes in moves:
            assert (self.entries[changes.filled_slots] == changes.filled_entries).all()
            self.entries = self.earlier_entries.pop()
            self.prepare_update(changes.vacated_keys)


class CrashingRun:
    """The generations of one plan."""

    def __init__(self, cluster, plan, trigger_directory, rng):
        self.cluster, self.plan, self.rng = cluster, plan, rng
        self.trigger_directory, self.progress = trigger_directory, TrainingProgress()
        self.stores = cluster.load_initial_values(plan)
        cluster.hooks = self.hooks = [UndoingHooks(store) for store in self.stores]
        self.evaluations, self.task_names = {}, set()

    def create_trainer(self, host, mesh):
        cluster, hooks, store = self.cluster, self.hooks[host], self.stores[host]
        cluster.pools[host].fence_workers()
        resources = (store, cluster.pools[host], mesh, cluster.dense_layout, hooks)
        return HostTrainer(cluster.job, self.plan, host, *resources)

    def train(self, host, trainer, **options):
        def evaluate_model(progress):
            listing = list_dataset(self.cluster.job, "eval")
            self.evaluations[progress.step] = trainer.evaluate(listing)

        listing = list_dataset(self.cluster.job, "train")
        if self.stores[host].slots:
            trainer.load_locations(self.progress, self.hooks[host].entries.copy())
        return trainer.train(listing, self.progress, evaluate_model=evaluate_model, **options)

    def run_generation(self, choose_task):
        """Kill a worker in a chosen task after the first step. Return the hosts' histories."""
        with (
            connect_meshes(HOST_COUNT, list_routes(self.plan)) as meshes,
            ThreadPoolExecutor(HOST_COUNT) as executor,
            contextlib.ExitStack() as stack,
        ):
            trainers = [self.create_trainer(*pair) for pair in enumerate(meshes)]

            def arm_trigger(step):
                if step == self.progress.step + 1:
                    nodes = trainers[0]._steps.graph.nodes
                    names = {n.name for n in nodes if n.action and not isinstance(n.action, str)}
                    (path := self.trigger_directory / "action").write_text("kill")
                    path.rename(path.with_name(f"worker.task:{choose_task(names)}"))

            for hooks, trainer in zip(self.hooks, trainers, strict=True):
                hooks.on_step = arm_trigger if hooks is self.hooks[0] else lambda step: None
                stack.callback(trainer.close)
            futures = [executor.submit(self.train, *pair) for pair in enumerate(trainers)]
            for future in wait(futures, return_when=FIRST_EXCEPTION).done:
                with contextlib.suppress(WorkerError):
                    future.result()
            time.sleep(self.rng.choice([0, 0.05]))  # The other hosts may continue until they block.
            for trainer in trainers:
                trainer.abort()
            wait(futures)
        for path in self.trigger_directory.iterdir():
            path.unlink()
        assert not any(trainer.has_corrupt_replicas for trainer in trainers)
        return [trainer.start_history(self.progress) for trainer in trainers]

    def undo_steps(self, histories):
        """Return the digest after the undo, or None if a host cannot reach that step."""
        step = min(history.get_finished_step_count() for history in histories)
        reachable = [p for h in histories for p in h.list_reachable_progress() if p.step == step]
        if len(reachable) < HOST_COUNT:
            return None
        self.progress = max(reachable, key=lambda p: p.is_evaluation_due)
        for history, hooks in zip(histories, self.hooks, strict=True):
            hooks.undo_moves(history.undo_steps(self.progress))
            hooks.store.store_keys(self.progress, hooks.prepare_update)
            hooks.take_snapshot(self.progress)
        return format_digest(sum(hooks.snapshots[step] for hooks in self.hooks) % 2**64)


@pytest.fixture
def trigger_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "triggers").mkdir()
    faults.load_environment_handlers()  # It is cached, so only the workers get the handler.
    monkeypatch.setenv(faults.FAULT_HANDLER_VARIABLE, f"{handler.__name__}:handle_fault")
    monkeypatch.setenv(handler.TRIGGER_DIRECTORY_VARIABLE, str(directory))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    return directory


def draw_plan(rng, layouts, is_relocating):
    plan = hosts.draw_plan(rng, layouts, HOST_COUNT)
    if not is_relocating:
        return replace(plan, relocation_pool_row_count=0)
    tables = [hosts.relocate_table(table, plan.relocation_route) for table in plan.tables[:2]]
    # The small pool makes each vacated slot the next one to be reused.
    pool_row_count = int(rng.choice([30, 2000]))
    return replace(
        plan, tables=(*tables, *plan.tables[2:]), relocation_pool_row_count=pool_row_count
    )


@pytest.mark.parametrize(
    ("seed", "pre_images"), [(0, True), (1, True), (2, True), (4, False), (BLOCK16_SEED, True)]
)
def test_crash_in_each_task_is_undone(tmp_path, monkeypatch, trigger_directory, seed, pre_images):
    job, rng = create_job_with_inexact_additions(tmp_path, seed), np.random.default_rng(seed)
    job = replace(job, commit=replace(job.commit, pre_images=pre_images))
    if seed == BLOCK16_SEED:
        job = replace(job, tables=tuple(replace(t, weight_dtype="block16") for t in job.tables))
    expected_digests, expected_evaluations = compute_reference(job)
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", HOST_COUNT)
    if seed < 2:
        monkeypatch.setattr(dense_routing, "MIN_PART_ROW_COUNT", 1)
    known_names, used_names, outcomes = {""}, {""}, []

    def choose_task(names):
        known_names.update(names)
        name = str(rng.choice(sorted(names - used_names or names)))
        used_names.add(name)
        return name

    with hosts.ThreadCluster(job, worker_counts=[2, 3, 1]) as cluster:
        while len(outcomes) < 20 or known_names - used_names:
            plan = draw_plan(rng, cluster.layouts, is_relocating=rng.random() < 0.7)
            run = CrashingRun(cluster, plan, trigger_directory, random.Random(seed))
            while run.progress.step < STEP_COUNT:
                digest = run.undo_steps(run.run_generation(choose_task))
                outcomes.append(digest is not None)
                if digest is None:
                    break
                assert digest == expected_digests[run.progress.step], plan
            assert cluster.get_snapshot_digests().items() <= expected_digests.items(), plan
            assert run.evaluations.items() <= expected_evaluations.items(), plan
            assert run.evaluations == expected_evaluations or not outcomes[-1], plan
    assert set(outcomes) == {True, pre_images}


def test_failed_generations_return_their_arena_memory(tmp_path, trigger_directory):
    job, rng = create_job_with_inexact_additions(tmp_path, 0), np.random.default_rng(0)
    allocated_counts, resident_bytes = [], []
    with hosts.ThreadCluster(job, worker_counts=[2] * HOST_COUNT) as cluster:
        plan, arena = draw_plan(rng, cluster.layouts, True), cluster.pools[0].arena
        for _ in range(12):
            run = CrashingRun(cluster, plan, trigger_directory, random.Random(0))
            assert run.undo_steps(run.run_generation(lambda names: "update_rows"))
            free_count = sum(map(len, arena._free_blocks.values()))
            allocated_counts.append(len(arena._block_sizes) - free_count)
            resident_bytes.append(count_populated_bytes(arena))
    assert len(set(allocated_counts)) == 1
    # Generations may use the blocks of one size in different roles, until each has had the largest.
    assert resident_bytes[-1] - resident_bytes[5] < resident_bytes[0] / 2, resident_bytes
