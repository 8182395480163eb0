"""The fault handler that agents and workers load through SHARDEMBED_FAULT_HANDLER.

The fault injection arms a trigger by creating a file named after a fault point, whose content is
the action. The first process of the host that reaches the point claims the file by renaming it.
"""

import errno
import functools
import inspect
import json
import os
import resource
import signal
import socket
import threading
import time
import traceback
from pathlib import Path

from shardembed.errors import ShardembedError
from shardembed.faults import fault_handlers
from shardembed.telemetry import outcome
from shardembed.transport import tuning
from tests.fault_injection.injected_bugs import INJECTED_BUG_VARIABLE, INJECTED_BUGS
from tests.fault_injection.thresholds import THRESHOLD_FEATURES
from tests.support.task_delays import delay_task

TRIGGER_DIRECTORY_VARIABLE = "FAULT_INJECTION_TRIGGER_DIRECTORY"
FEATURES_VARIABLE = "FAULT_INJECTION_FEATURES"
SMALL_BUFFER_BYTES = 4096
SNAPSHOT_SECONDS = 20.0
FIRED_NAME = "fired"
POLL_SECONDS = 0.02
FLIP_DELAY_SECONDS = 0.01
TASK_POINT = "worker.task"

# In a worker, the latest engine's flag that makes compiled tasks reach TASK_POINT.
engine_flags = {}


def get_trigger_name(point, context):
    if point == "input.read":
        return f"{point}:{context['step']}"
    qualifier = context.get("task") or context.get("command") or context.get("operation")
    qualifier = qualifier or context.get("phase")
    return f"{point}:{qualifier}" if qualifier else point


def flip_bit(words, seed):
    words[seed * 7919 % len(words)] ^= 1 << 22


def run_action(action, fired_path, context):
    if action == "kill":
        os.kill(os.getpid(), signal.SIGKILL)
    elif action == "crash":
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.raise_signal(signal.SIGSEGV)
    elif action == "pause":
        os.kill(os.getpid(), signal.SIGSTOP)
    elif action == "block":  # Only this thread hangs, until the trigger is disarmed.
        while fired_path.exists():
            time.sleep(POLL_SECONDS)
    elif action == "io_error":
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    elif action == "flip_replica_bit":
        # The step's own updates would overwrite a flip that happened at once.
        arguments = (context["replicas"].view("uint32"), context["step"])
        threading.Timer(FLIP_DELAY_SECONDS, flip_bit, arguments).start()
    elif action == "write_nan":
        context["gradients"][:] = float("nan")
    elif action == "write_nan_and_pause_at_summary":
        context["gradients"][:] = float("nan")
        (temporary_path := fired_path.with_name("next")).write_text("pause")
        temporary_path.rename(fired_path.with_name(f"{TASK_POINT}:send_summary"))
    elif action != "continue":
        raise ValueError(f"unknown action {action!r}")


def select_loop_mode(directory):
    """Keep the worker loop in its production mode, except while a trigger waits for a task."""
    is_armed = any(name.startswith(TASK_POINT) for name in os.listdir(directory))
    engine_flags["returns_every_task"][0] = is_armed or "task_delays" in feature_names


def record_pause(host_directory, reason):
    """`training_paused` omits the generations that fail before or after their steps."""
    event = {"event": "generation_failed", "time": time.time(), "reason": reason}
    with (host_directory / "events.jsonl").open("ab", buffering=0) as file:
        file.write(f"{json.dumps(event)}\n".encode())


def handle_fault(point, **context):
    directory = os.environ[TRIGGER_DIRECTORY_VARIABLE]
    if point == "cluster.pause":
        record_pause(Path(directory).parent, context["reason"])
    elif point == "worker.engine":
        engine_flags.update(context)
    elif point == TASK_POINT and context.get("is_call"):
        engine_flags.clear()  # The previous engine's memory has been freed.
    elif point == TASK_POINT and engine_flags:
        select_loop_mode(directory)
    for name in {point, get_trigger_name(point, context)}:
        if os.access(f"{directory}/{name}", os.F_OK):
            fired_path = Path(directory, FIRED_NAME)
            try:
                os.rename(f"{directory}/{name}", fired_path)
                action = fired_path.read_text()
            except FileNotFoundError:  # Claimed by another thread, or disarmed.
                continue
            run_action(action, fired_path, context)


def set_small_send_buffer(connection, queued_bytes=None):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SMALL_BUFFER_BYTES)


def await_restarts(point, **context):
    """These jobs commit so often that no wait for a restart would be predicted to pay."""
    if point == "cluster.control_loop":
        from shardembed.cluster.coordinator.rules import returning

        estimate = inspect.unwrap(returning.estimate_snapshot_seconds)
        returning.estimate_snapshot_seconds = functools.wraps(estimate)(
            lambda connected: SNAPSHOT_SECONDS if estimate(connected) else 0.0
        )


def request_commits_before_joins(point, **context):
    """These tables are so small that a join would never request a commit."""
    if point == "cluster.control_loop":
        from shardembed.cluster.coordinator.generation import preloading

        preloading.MAX_UNCOMMITTED_SECONDS = 0


def store_traceback(error, describe_error=outcome.describe_error):
    """An agent prints only the message of an unexpected error."""
    if not isinstance(error, ShardembedError):
        path = Path(os.environ[TRIGGER_DIRECTORY_VARIABLE]).with_name("tracebacks.log")
        with path.open("a") as file:
            traceback.print_exception(error, file=file)
    return describe_error(error)


outcome.describe_error = store_traceback
feature_names = os.environ.get(FEATURES_VARIABLE, "").split(",")
if "small_socket_buffers" in feature_names:
    tuning.limit_send_buffer = set_small_send_buffer
if "local_snapshots" in feature_names:
    fault_handlers.append(await_restarts)
if "join_rounds" in feature_names:
    fault_handlers.append(request_commits_before_joins)
if "task_delays" in feature_names:
    fault_handlers.append(delay_task)
for feature_name in THRESHOLD_FEATURES.keys() & feature_names:
    THRESHOLD_FEATURES[feature_name]()
if injected_bug := os.environ.get(INJECTED_BUG_VARIABLE):
    INJECTED_BUGS[injected_bug]()
