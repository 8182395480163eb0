"""Agents on one machine, each forked from this process, and the record of what they report."""

import contextlib
import gc
import json
import os
import signal
import time
import traceback

import numpy as np
import psutil

from shardembed import faults
from shardembed.checkpoint.kernel_loading import load_checkpoint_kernels
from shardembed.cluster.agent.main import run_agent
from shardembed.cluster.common.settings import AgentSettings, Timeouts
from shardembed.config.tables import build_table_layouts
from shardembed.metadata.etcd import EtcdStore
from shardembed.numerics.digest import format_digest, hash_rows
from shardembed.numerics.rows import initialize_rows
from shardembed.system.linux import exit_with_parent, libc
from tests.simulation.network import Network
from tests.simulation.training import MODEL, SharedSteps, replace_training
from tests.support.jobs import create_job

JOB_ID = "simulation"
ROW_COUNT, ROW_WIDTH = 8192, 4
PR_SET_THP_DISABLE = 41
# In a larger cluster, etcd and the coordinator each have a core, as on separate machines.
MAX_SHARED_AGENT_COUNT = 64


class LogReader:
    def __init__(self, path):
        self._path, self._offset = path, 0

    def read_new_records(self):
        if not self._path.exists() or self._path.stat().st_size == self._offset:
            return []
        with self._path.open("rb") as log:
            log.seek(self._offset)
            lines = log.read().split(b"\n")[:-1]
        self._offset += sum(len(line) + 1 for line in lines)
        return list(map(json.loads, lines))


class SimulatedCluster:
    def __init__(self, directory, etcd_urls, options):
        self._directory, self._etcd_urls, self._options = directory, etcd_urls, options
        table = {"name": "counters", "num_embeddings": ROW_COUNT, "embedding_dim": ROW_WIDTH}
        self._job = create_job(
            directory / "job",
            tables=[table | {"initializer": "constant", "initializer_scale": 0.0}],
            sample_counts=(1024,),
            eval_sample_count=0,
            max_bag_length=1,
            training={"batch_size": 1024, "micro_batch_size": 1, "epochs": 5000},
            optimizer={"sparse": {"name": "sgd", "lr": 0.1}},
            plan={"sharding": "row_wise", "scheme": "pooled", "relocation": False, "hot_rows": 0},
            commit={"interval_seconds": options.commit_seconds, "redundancy": "copies"},
        )
        self.network = Network(options.agents)
        self.shared = SharedSteps(self.network, options.step_seconds, directory / "steps.jsonl")
        self.timeouts = Timeouts(host_seconds=options.host_timeout)
        self.pids = {}  # By agent index.
        self.events, self.steps, self.violations = [], [], []
        self.max_thread_count = 0
        self._step_log = LogReader(self.shared.log_path)
        self._event_logs = [
            LogReader(directory / f"{index}/events.jsonl") for index in range(options.agents)
        ]
        replace_training(self.shared)
        libc.prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)  # Each small buffer would take 2 MiB.
        load_checkpoint_kernels()
        self.compute_digest(0)
        EtcdStore(etcd_urls).close()
        gc.freeze()

    def compute_digest(self, step):
        layout = build_table_layouts(self._job, MODEL.layout.row_count)[0]
        rows, weights = np.arange(ROW_COUNT), np.empty((ROW_COUNT, ROW_WIDTH), np.float32)
        initialize_rows(layout, rows, 0, weights)
        state = np.zeros((ROW_COUNT, layout.get_state_width(ROW_WIDTH)), np.float32)
        return format_digest(int(hash_rows(layout, 0, rows, 0, weights + step, state).sum()))

    def start_agent(self, index):
        parent_pid = os.getpid()
        if pid := os.fork():
            self.pids[index] = pid
            return
        try:
            exit_with_parent(parent_pid)
            self._assign_cores()
            self.network.attach_process(index)
            settings = AgentSettings(
                job_id=JOB_ID,
                name=str(index),
                address=self.network.get_address(index),
                state_directory=str(self._directory / str(index)),
                worker_count=1,
                min_host_count=self._options.agents,
                coordinator_host_count=self._options.coordinator_hosts,
                timeouts=self.timeouts,
            )
            run_agent(self._job, settings, lambda: EtcdStore(self._etcd_urls))
        except BaseException:
            self.shared.write_record(violation=traceback.format_exc())
        finally:
            os._exit(0)

    def _assign_cores(self):
        cores = sorted(os.sched_getaffinity(0))
        if self._options.agents <= MAX_SHARED_AGENT_COUNT:
            return
        os.sched_setaffinity(0, cores[2:])

        def move_coordinator(point, **context):
            if point == "cluster.control_loop" and os.sched_getaffinity(0) != {cores[0]}:
                for thread in psutil.Process().threads():
                    with contextlib.suppress(ProcessLookupError):
                        os.sched_setaffinity(thread.id, cores[:1])

        faults.fault_handlers.append(move_coordinator)

    def send_signal(self, index, number):
        os.kill(self.pids[index], number)

    def kill_agent(self, index):
        """As a crash: its peers see their connections reset, unless its links are broken."""
        self.send_signal(index, signal.SIGKILL)
        os.waitpid(self.pids.pop(index), 0)
        if not self.network.is_broken[index].any():
            self.shared.is_reset[self.shared.mesh_generations[index]] = True

    def read_logs(self):
        for record in self._step_log.read_new_records():
            (self.violations if "violation" in record else self.steps).append(record)
        for index, log in enumerate(self._event_logs):
            self.events += [event | {"agent": index} for event in log.read_new_records()]
        for index, pid in list(self.pids.items()):
            if os.waitpid(pid, os.WNOHANG)[0]:
                del self.pids[index]
        if (
            self.list_events("coordinator_elected")
            and (index := self.get_coordinator()) in self.pids
        ):
            for pid in (self.pids[index], *list(self.pids.values())[:: 1 + len(self.pids) // 8]):
                with contextlib.suppress(psutil.NoSuchProcess):
                    thread_count = psutil.Process(pid).num_threads()
                    self.max_thread_count = max(self.max_thread_count, thread_count)

    def wait_until(self, predicate, timeout):
        """Return whether `predicate` has become true within `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline and self.pids:
            self.read_logs()
            if predicate():
                return True
            time.sleep(self._options.step_seconds / 2)
        return False

    def list_events(self, name, start_time=0.0):
        events = (e for e in self.events if e["event"] == name and e["time"] >= start_time)
        return sorted(events, key=lambda event: event["time"])

    def get_coordinator(self):
        return self.list_events("coordinator_elected")[-1]["agent"]

    def list_members(self):
        """Return the live agents of the generation that ran the last step, or of a later one."""
        generation = self.steps[-1]["generation"]
        return [index for index in self.pids if self.shared.mesh_generations[index] >= generation]

    def close(self):
        for index in list(self.pids):
            self.kill_agent(index)
