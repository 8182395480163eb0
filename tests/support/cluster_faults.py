"""A fault handler for agent and worker processes, driven by rules in a directory."""

import collections
import errno
import functools
import gc
import importlib
import json
import os
import resource
import signal
import socket
import time
import types
from pathlib import Path

from shardembed.config.deadline import get_stop_time
from shardembed.errors import ReplicaMismatchError
from shardembed.metadata.store import MetadataUnavailableError

DIRECTORY_VARIABLE = "SHARDEMBED_TEST_FAULT_DIRECTORY"
POLL_SECONDS = 0.02

match_counts = collections.Counter()


class FaultRules:
    """The test's side. Rules must be added before the processes start."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.directory.mkdir(parents=True)
        self._rules = {}
        self._write_rules()

    def add_rule(
        self, name, point, action, *, skip_count=0, is_repeated=False, after_rule=None, **context
    ):
        """Run `action` at `point` when `context` matches, once in all processes together.

        A repeated rule runs at every match until it is released. With `is_repeated="process"`, it
        repeats only in the first process that ran it. Nothing matches until `after_rule` has fired.
        """
        self._rules[name] = {
            "point": point,
            "action": action,
            "skip_count": skip_count,
            "is_repeated": is_repeated,
            "after_rule": after_rule,
            "context": context,
        }
        self._write_rules()

    def has_fired(self, name):
        return (self.directory / f"{name}.fired").is_symlink()

    def mark_fired(self, name):
        """Enable the rules whose `after_rule` is `name`."""
        (self.directory / f"{name}.fired").symlink_to(str(os.getpid()))

    def get_pid(self, name):
        return int(os.readlink(self.directory / f"{name}.fired"))

    def release(self, name):
        (self.directory / f"{name}.released").touch()

    def get_environment(self):
        import_paths = (str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH"))
        return {
            "SHARDEMBED_FAULT_HANDLER": f"{__name__}:handle_fault",
            DIRECTORY_VARIABLE: str(self.directory),
            "PYTHONPATH": os.pathsep.join(filter(None, import_paths)),
        }

    def _write_rules(self):
        (self.directory / "rules.json").write_text(json.dumps(self._rules))


@functools.cache
def load_rules():
    return json.loads(Path(os.environ[DIRECTORY_VARIABLE], "rules.json").read_text())


def is_match(expected, actual):
    if isinstance(expected, str) and expected.startswith("*"):
        return str(actual).endswith(expected[1:])
    return expected in str(actual) if isinstance(actual, Path) else expected == actual


def find_instances(cls):
    """`gc.get_objects` would reference other threads' unfinished tuples, whose resizing fails."""
    return [value for value in gc.get_referrers(cls) if type(value) is cls]


def corrupt_unchanged_row():
    """In a worker, change the last row of the first shard, which the test's samples never use."""
    from shardembed.exchange.routing import Routing

    (routing,) = find_instances(Routing)
    routing.store.shards[0].weights[-1] += 1


def find_connection():
    """In an agent, return one connection of the steps."""
    from shardembed.transport.mesh import Mesh

    gc.unfreeze()
    (mesh,) = [value for value in find_instances(Mesh) if value._sockets]
    return next(iter(mesh._sockets.values()))[0]


def drop_pooled_connections():
    """In an agent, drop the packets of the idle connections that have written commit files."""
    from shardembed.checkpoint.redundancy.remote import FILE_METHOD
    from shardembed.transport.rpc import RpcClient
    from tests.support.mesh import drop_packets

    gc.unfreeze()
    for client in find_instances(RpcClient):
        for pools in client._pools.values():
            for channel in pools[FILE_METHOD].idle_channels if FILE_METHOD in pools else ():
                drop_packets(channel.stream.connection)


def delay_commit(sequence, path, released_path):
    """In an agent, block the files of commit `sequence`, but keep reporting progress."""
    from shardembed.checkpoint.format.names import parse_file_name
    from shardembed.checkpoint.host import HostCheckpointer

    if (name := parse_file_name(path.name)) is None or name.sequence != sequence:
        return
    gc.unfreeze()
    (checkpointer,) = find_instances(HostCheckpointer)
    while not released_path.exists():
        checkpointer.files.activity.count_block()
        time.sleep(POLL_SECONDS)


def run_action(action, released_path, context):
    if action == "kill":
        signal.raise_signal(signal.SIGKILL)
    elif action == "pause":
        signal.raise_signal(signal.SIGSTOP)  # Unlike os.kill, this stops the calling thread first.
    elif action == "corrupt_rows_and_crash":
        corrupt_unchanged_row()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.raise_signal(signal.SIGSEGV)
    elif action == "break_connection":
        find_connection().shutdown(socket.SHUT_RDWR)
    elif action == "drop_connection":
        from tests.support.mesh import drop_packets

        drop_packets(find_connection())
    elif action == "drop_pooled_connections":
        drop_pooled_connections()
    elif action == "block":
        while not released_path.exists():
            time.sleep(POLL_SECONDS)
    elif action == "import_agent_modules":
        importlib.import_module("shardembed.cli.main")
        importlib.import_module("shardembed.cluster.agent.supervisor")
        importlib.import_module("shardembed.metadata.etcd")
    elif action == "delay":
        time.sleep(0.5)
    elif action.startswith("delay_commit_"):
        delay_commit(int(action.removeprefix("delay_commit_")), context["path"], released_path)
    elif action == "lose_reply":
        raise MetadataUnavailableError("the reply was lost")
    elif action == "fill_disk":
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    elif action == "reply_503":
        raise OSError(errno.EIO, "AWS Error: status 503 of the HeadObject operation")
    elif action == "use_large_cluster_paths":
        from shardembed.cluster.coordinator.hosts import responses
        from shardembed.cluster.coordinator.plans import plan_search

        plan_search.MIN_PROCESS_HOST_COUNT = responses.MIN_TREE_AGENT_COUNT = 1
    elif action in ("try_grid_route", "prefer_relocation", "prefer_row_block_cuts"):
        from tests.support import plan_reviews

        getattr(plan_reviews, action)()
    elif action == "report_steal_time":
        from shardembed.cluster.agent.cpu_meter import StealMeter

        StealMeter.measure_steal = lambda *_: (0.98, 50.0)
    elif action == "keep_stragglers":
        from shardembed.cluster.coordinator.stragglers.straggler_tracker import StragglerTracker

        StragglerTracker.penalize_hosts = lambda *_: []
    elif action == "rebalance_small_commits":
        from shardembed.cluster.coordinator.generation import straggler_monitor

        straggler_monitor.MIN_REBALANCED_COMMIT_BYTES = 0
    elif action == "predict_slow_transfers":
        from shardembed.cluster.coordinator.generation import generation_state

        generation_state.MAX_TRANSFER_BYTES_PER_SECOND = 1
    elif action.startswith("limit_heap_"):
        from shardembed.cluster.agent import command_handler

        command_handler.compute_max_heap_bytes = lambda *_: int(action.removeprefix("limit_heap_"))
    elif action == "shorten_wait_timeout":
        from shardembed.cluster.common.settings import Timeouts

        Timeouts.wait_seconds = property(lambda _: 5.0)
    elif action == "extend_restart_timeout":
        from shardembed.cluster.common.settings import Timeouts

        Timeouts.restart_seconds = property(lambda _: 300.0)
    elif action == "await_restarts":
        from shardembed.cluster.coordinator.rules import returning

        returning.RESTART_WAIT_FRACTION = 1e6
    elif action == "reach_deadline":
        from shardembed.cluster.coordinator.generation import generation_monitor

        generation_monitor.get_stop_time = lambda *arguments: get_stop_time(*arguments) - 1e6
    elif action == "pass_deadline":
        from shardembed.cluster.coordinator.generation import model_publisher

        clock = {**vars(time), "time": lambda: time.time() + 86_400}
        model_publisher.time = types.SimpleNamespace(**clock)
    elif action == "report_corruption":
        raise ReplicaMismatchError("injected corruption")
    elif action == "fail_io":
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    elif action == "corrupt_gradients":
        context["gradients"][:] = float("nan")
    elif action == "corrupt_replicas":
        context["replicas"].view("uint32")[...] ^= 1 << 20
    else:
        raise ValueError(f"unknown action {action!r}")


def handle_fault(point, **context):
    directory = Path(os.environ[DIRECTORY_VARIABLE])
    if point == "worker.engine":  # Without such a rule, the worker loop is in its production mode.
        is_needed = any(rule["point"].startswith("worker.task") for rule in load_rules().values())
        context["returns_every_task"][0] = is_needed
    for name, rule in load_rules().items():
        if rule["point"] != point:
            continue
        if not all(is_match(value, context.get(key)) for key, value in rule["context"].items()):
            continue
        if rule["after_rule"] and not (directory / f"{rule['after_rule']}.fired").is_symlink():
            continue
        match_counts[name] += 1
        released_path = directory / f"{name}.released"
        if match_counts[name] <= rule["skip_count"] or released_path.exists():
            continue
        try:
            os.symlink(str(os.getpid()), directory / f"{name}.fired")
        except FileExistsError:
            is_first_process = os.readlink(directory / f"{name}.fired") == str(os.getpid())
            if not (is_first_process if rule["is_repeated"] == "process" else rule["is_repeated"]):
                continue
        run_action(rule["action"], released_path, context)
