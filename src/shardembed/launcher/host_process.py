"""One host of a local cluster, whose agent process the launcher starts and restarts."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from shardembed.cluster.common.settings import AGENT_ENVIRONMENT
from shardembed.launcher.local_agent import LaunchRequest
from shardembed.launcher.oom_kills import count_oom_kills, create_oom_outcome
from shardembed.system.linux import create_memfd
from shardembed.telemetry.outcome import Outcome

LOG_FILE_NAME = "agent.log"
MIN_RESTART_SECONDS = 0.25
MAX_RESTART_SECONDS = 30.0
# An agent that ran this long is restarted without further delay.
STABLE_SECONDS = 10.0
LOG_TAIL_BYTES = 2000


class LocalHost:
    def __init__(self, request: LaunchRequest, command_prefix: Sequence[str]) -> None:
        self._request = request
        self._command = [*command_prefix, sys.executable, "-P", "-m", LaunchRequest.__module__]
        self._connection: socket.socket | None = None
        self._outcome_descriptor = -1
        self._start_time = 0.0
        self._oom_kill_count = 0  # At the agent's start.
        self._restart_seconds = MIN_RESTART_SECONDS
        self.name = request.settings.name
        self.has_tracking = request.job.tracking is not None
        self.directory = Path(request.settings.state_directory)
        self.process: subprocess.Popen[bytes] | None = None
        self.start_count = 0
        self.restart_time = 0.0

    def start_agent(self) -> None:
        self._connection, agent_socket = socket.socketpair()
        self._outcome_descriptor = create_memfd("outcome")
        self._oom_kill_count = count_oom_kills()
        with contextlib.ExitStack() as stack:
            stack.enter_context(agent_socket)
            log: int = subprocess.DEVNULL
            with contextlib.suppress(OSError):  # The agent reports an unusable directory.
                self.directory.mkdir(exist_ok=True)
                log = stack.enter_context((self.directory / LOG_FILE_NAME).open("ab")).fileno()
            self.process = subprocess.Popen(
                [*self._command, str(self._outcome_descriptor)],
                pass_fds=[self._outcome_descriptor],
                stdin=agent_socket.fileno(),
                stdout=log,
                stderr=log,
                env=os.environ | AGENT_ENVIRONMENT,
            )
        self._start_time = time.monotonic()
        self.start_count += 1
        with contextlib.suppress(OSError):  # The agent has already exited.
            self._connection.sendall(msgspec.json.encode(self._request) + b"\n")

    def collect_outcome(self) -> Outcome | None:
        """Call after its exit. Return None if a signal other than an OOM kill ended it."""
        assert self.process and self._connection
        exit_status, self.process = self.process.wait(), None
        now = time.monotonic()
        if now - self._start_time > STABLE_SECONDS:
            self._restart_seconds = MIN_RESTART_SECONDS
        self.restart_time = now + self._restart_seconds
        self._restart_seconds = min(2 * self._restart_seconds, MAX_RESTART_SECONDS)
        self._connection.close()
        with open(self._outcome_descriptor, "rb") as file, contextlib.suppress(msgspec.DecodeError):
            file.seek(0)
            return msgspec.json.decode(file.read(), type=Outcome)
        if exit_status == -signal.SIGKILL and count_oom_kills() > self._oom_kill_count:
            return create_oom_outcome(self.name)
        if exit_status < 0:
            return None
        path = self.directory / LOG_FILE_NAME
        tail = path.read_bytes()[-LOG_TAIL_BYTES:].decode(errors="replace") if path.exists() else ""
        message = f"The agent of {self.name} exited with status {exit_status}. {path} ends:\n{tail}"
        return Outcome(exit_status=1, message=message, is_job_ended=False)

    def kill_agent(self) -> None:
        if self.process:
            self.process.kill()
            self.collect_outcome()
