"""Replaces the workers, the mesh and the trainer of an agent. All other code is the product's.

The model is one small table. After step t, each of its values is t, so any lost or repeated update
is visible in the rows and in the digest.
"""

import functools
import threading
import time
import types

import msgspec
import numpy as np
from msgspec.structs import replace

from shardembed.checkpoint.redundancy import maintenance
from shardembed.cluster.agent import command_handler, supervisor, worker_launcher
from shardembed.cluster.common import clock, host
from shardembed.config.host_grid import HostGrid
from shardembed.errors import AbortedError, PeerError
from shardembed.models.layout import ModelDescription
from shardembed.planner.cluster import LinkDescription
from shardembed.planner.cost import memory
from shardembed.storage.row_keys import build_row_keys
from shardembed.system.arena import Arena
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.training.hooks import CommitFlags, StepReport
from shardembed.training.host.host_trainer import Activity
from tests.simulation.network import allocate_shared
from tests.support.checkpoints import DENSE_LAYOUT

MAX_GENERATION_COUNT = 256
MODEL = ModelDescription(DENSE_LAYOUT, "simulated", False, False)
# As the planner's choice of the `grid` route.
MIN_GRID_HOST_COUNT = 300


class SharedSteps:
    """The state of the meshes and steps of all agents, by generation number and host index."""

    def __init__(self, network, step_seconds, log_path):
        self.network, self.step_seconds, self.log_path = network, step_seconds, log_path
        shape = (MAX_GENERATION_COUNT, len(network.is_broken))
        # 1 after the connections of a host are open, then it rises with each exchange.
        self.arrivals = allocate_shared(shape, np.int64)
        self.flags = allocate_shared((*shape, 2, len(CommitFlags.__struct_fields__)), bool)
        self.is_reset = allocate_shared(MAX_GENERATION_COUNT, bool)
        self.mesh_generations = allocate_shared(shape[1], np.int64)  # By agent index.

    def write_record(self, **fields):
        with open(self.log_path, "ab") as log:
            log.write(msgspec.json.encode({"time": time.time(), **fields}) + b"\n")


class SimulatedWorkers:
    def __init__(self, job, worker_count, events):
        self.arena = Arena()
        self.prefaulted = PrefaultedBlock(self.arena)
        self.pool = types.SimpleNamespace(
            fence_workers=lambda: None,
            set_job=lambda job: None,
            close=lambda: None,
            collect_crash=lambda: False,
            describe_model=self.describe_model,
            get_initial_dense_values=lambda: np.zeros((DENSE_LAYOUT.row_count, 128), np.float32),
        )

    def describe_model(self):
        return MODEL

    def select_execution(self, sample_count):
        return ""

    def get_cpu_seconds(self):
        return {}

    def get_runnable_pids(self):
        return set()

    def list_stopped_workers(self):
        return []


class SimulatedMesh:
    def __init__(self, steps, server, generation, host_index, addresses, routes, **_):
        self.steps, self.host_index, self.host_count = steps, host_index, len(addresses)
        self.generation_number = int(generation.partition("-")[0])
        self._is_link_measurement = generation.endswith("link")
        self._agent_indices = np.array(list(map(steps.network.get_agent_index, addresses)))
        self._peers = np.arange(self.host_count)
        if self.host_count >= MIN_GRID_HOST_COUNT:
            self._peers = np.array(sorted(HostGrid(self.host_count).get_peers(host_index)))
        self._arrivals = steps.arrivals[self.generation_number, : self.host_count]
        self._arrival = 1
        self.aborted = threading.Event()

    def connect(self, timeout):
        if not self._is_link_measurement:
            agent_index = self._agent_indices[self.host_index]
            self.steps.mesh_generations[agent_index] = self.generation_number
            self.wait_for_hosts(1)

    def wait_for_hosts(self, arrival):
        """Return when all hosts have called this with `arrival`, each with intact links."""
        self._arrival = arrival
        while True:
            if not self._list_broken_peers():
                self._arrivals[self.host_index] = arrival
            if self._arrivals.min() >= arrival:
                return
            if self.steps.is_reset[self.generation_number]:
                raise PeerError("a peer closed its connection")
            if self.aborted.wait(self.steps.step_seconds / 2):
                raise AbortedError("the mesh was closed")

    def list_lost_peers(self):
        """A broken link also breaks new connections, so none is lost by itself."""
        return []

    def get_unconnected_peers(self):
        late_peers = self._peers[self._arrivals[self._peers] < self._arrival]
        return self._list_broken_peers() or late_peers.tolist()

    def abort(self):
        self.aborted.set()
        is_isolated = len(self._list_broken_peers()) >= len(self._peers) - 1
        if not self._is_link_measurement and not is_isolated:
            self.steps.is_reset[self.generation_number] = True

    close = abort

    def _list_broken_peers(self):
        is_broken = self.steps.network.is_broken[self._agent_indices[self.host_index]]
        return self._peers[is_broken[self._agent_indices[self._peers]]].tolist()


class SimulatedTrainer:
    """It is also its own `StepHistory`."""

    has_corrupt_replicas = False

    def __init__(self, job, plan, host_index, store, pool, mesh, dense_layout, hooks, *_):
        self._job, self._mesh, self._hooks, self._steps = job, mesh, hooks, mesh.steps
        self._shards = [
            (index, local)
            for index, local in enumerate(store.held_shards)
            if local.shard.table_index == 0
        ]
        self._history = []  # The progress before and after the last step.

    def train(self, listing, progress, skipped_samples, evaluate_model, wait_for_steps=None):
        mesh, steps, batch_size = self._mesh, self._steps, self._job.training.batch_size
        all_flags = steps.flags[mesh.generation_number, : mesh.host_count]
        while True:
            step, start_time = progress.step, time.monotonic()
            if self._input_counts:
                self._input_counts.add_step(step, [])
            mesh.aborted.wait(steps.step_seconds / 2)
            for index, local in self._shards:
                self._hooks.prepare_update(build_row_keys(index, np.arange(len(local.weights))))
            own_flags = msgspec.structs.astuple(self._hooks.get_commit_flags())
            all_flags[mesh.host_index, step % 2] = own_flags
            mesh.wait_for_hosts(2 * step + 2)
            flags = CommitFlags(*all_flags[:, step % 2].any(axis=0).tolist())
            self._update_rows(step, 1)
            progress = replace(progress, step=step + 1, sample_count=(step + 1) * batch_size)
            self._history = [self._history[-1], progress]
            if mesh.host_index == 0:
                steps.write_record(
                    step=step + 1, generation=mesh.generation_number, host_count=mesh.host_count
                )
            if flags.requires_stop or (flags.requests_commit and not flags.is_commit_running):
                mesh.wait_for_hosts(2 * step + 3)
                self._hooks.take_snapshot(progress)
            seconds = time.monotonic() - start_time
            report = StepReport(progress, batch_size, seconds, 0, seconds / 2, *[0] * 6)
            self._hooks.report_step(report)
            if flags.requires_stop:
                return progress

    def start_history(self, progress):
        self._history = [progress]
        return self

    def get_finished_step_count(self):
        return self._history[-1].step if self._history else 0

    def list_reachable_progress(self):
        return self._history

    def undo_steps(self, progress):
        step = self.get_finished_step_count()
        self._update_rows(step, progress.step - step)
        self._history = [progress]
        return []

    def start_engine(self, progress):
        pass

    prepare_engine = start_engine

    def start_loader(self, listing, progress, skipped_samples, input_counts):
        self._input_counts = input_counts

    def verify_replicas(self, step):
        pass

    def abort(self):
        self._mesh.abort()

    close = abort

    def get_activity(self):
        return Activity(self.get_finished_step_count(), "the step", 0.0)

    def get_counters(self):
        return None

    def list_pending_peers(self):
        return self._mesh.get_unconnected_peers()

    def _update_rows(self, step, increment):
        for _, local in self._shards:
            if (local.weights != step).any():
                self._steps.write_record(
                    violation=f"a row has the value {local.weights.max()} in step {step}"
                )
            local.weights[:] += increment


def replace_training(steps):
    # The idle loops of 1,000 agents would use 10 cores.
    supervisor.PASS_SECONDS = maintenance.POLL_SECONDS = steps.step_seconds
    clock.TICK_SECONDS, clock.MAX_TICK_SECONDS = steps.step_seconds, 5 * steps.step_seconds
    worker_launcher.Workers = SimulatedWorkers
    command_handler.Mesh = functools.partial(SimulatedMesh, steps)
    command_handler.HostTrainer = SimulatedTrainer
    command_handler.ResourceMeter = lambda *_: None
    command_handler.measure_link = lambda *_: LinkDescription()
    host.load_agent_kernels = host.load_input_kernels = host.load_listing_kernels = lambda *_: None
    memory.MIN_SNAPSHOT_BYTES = 2**16  # Each agent touches this much.
