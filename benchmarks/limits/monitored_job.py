"""Measures the time and the peak memory of a job's commands, and kills one that takes too much."""

import contextlib
import json
import math
import threading
import time

import psutil

from benchmarks.throughput.resource_monitor import MemoryMeter
from tests.support.clusters import JobHarness

POLL_SECONDS = 0.1
MIN_AVAILABLE_FRACTION = 0.1  # Of the machine's memory, if a command has a limit.


class MonitoredJob(JobHarness):
    def __init__(self, directory, max_memory_gib):
        super().__init__(directory)
        self.max_memory_bytes = max_memory_gib * 2**30
        self.job_path = self.directory / "job.toml"
        self.environment = {}
        self._monitors = {}

    def start_command(self, *arguments, environment=None, command_prefix=()):
        environment = self.environment | (environment or {})
        command = super().start_command(
            *arguments, environment=environment, command_prefix=command_prefix
        )
        command.name, command.start_time, command.peak_bytes = arguments[0], time.time(), 0
        self._monitors[command] = threading.Thread(target=self._monitor, args=[command])
        self._monitors[command].start()
        return command

    def _monitor(self, command):
        meter, process = MemoryMeter(), psutil.Process(command.process.pid)
        while command.process.poll() is None:
            with contextlib.suppress(psutil.NoSuchProcess):
                pids = [each.pid for each in (process, *process.children(recursive=True))]
                command.peak_bytes = max(command.peak_bytes, meter.measure_bytes(pids))
            memory = psutil.virtual_memory()
            is_short = memory.available < MIN_AVAILABLE_FRACTION * memory.total
            has_limit = math.isfinite(self.max_memory_bytes)
            if (is_short and has_limit) or command.peak_bytes > self.max_memory_bytes:
                command.kill()
            time.sleep(POLL_SECONDS)
        command.seconds = time.time() - command.start_time

    def finish_command(self, command, expected_status=0):
        """Wait for `command`, print its measurements, and return it."""
        self._monitors[command].join()
        print_record(
            command=command.name,
            status=command.process.returncode,
            seconds=round(command.seconds, 1),
            peak_gib=round(command.peak_bytes / 2**30, 2),
        )
        return command.wait_for_exit(expected_status)

    def run_command(self, *arguments, expected_status=0):
        return self.finish_command(self.start_command(*arguments), expected_status)


def print_record(**fields):
    print(json.dumps(fields), flush=True)
