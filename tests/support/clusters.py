"""Runs the `shardembed` command as a user does, and checks what its agents report."""

import contextlib
import functools
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import psutil

from shardembed.cluster.agent.state_directory import LOCAL_JOB_ID, load_disk_id
from shardembed.config.loader import load_job
from tests.support.cluster_faults import FaultRules
from tests.support.jobs import write_job

WAIT_TIMEOUT_SECONDS = 400
# Long enough for a loaded machine with two cores. Tests of detection pass a shorter one.
HOST_TIMEOUT_SECONDS = 15
JOB_ID = "test"
TOKEN = "test-token"
# For a job whose decisions depend on its measured speed. Workers add 10 to their nice value, so
# parallel tests would starve them. Without the permission, `nice` leaves the priority unchanged.
HIGH_PRIORITY_PREFIX = ("nice", "-n", "-15")


def wait_until(get_value, description):
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.02)
    return value


def read_events(directory, event_name):
    events = []
    for path in Path(directory).glob("**/events.jsonl"):
        with contextlib.suppress(FileNotFoundError):
            lines = path.read_text().split("\n")[:-1]
            events += [json.loads(line) | {"host": path.parent.name} for line in lines]
    return sorted((e for e in events if e["event"] == event_name), key=lambda e: e["time"])


class Command:
    def __init__(self, arguments, output_path, environment, command_prefix=()):
        self._stdout_path = output_path.with_suffix(".out")
        self._stderr_path = output_path.with_suffix(".err")
        with self._stdout_path.open("w") as stdout, self._stderr_path.open("w") as stderr:
            self.process = subprocess.Popen(
                [*command_prefix, sys.executable, "-m", "shardembed", *map(str, arguments)],
                stdout=stdout,
                stderr=stderr,
                env=os.environ | environment,
                process_group=0,
            )

    @property
    def stdout(self):
        return self._stdout_path.read_text()

    @property
    def stderr(self):
        return self._stderr_path.read_text()

    def wait_for_exit(self, expected_status=0):
        assert self.process.wait(WAIT_TIMEOUT_SECONDS) == expected_status, self.stderr
        return self

    def get_summary(self, expected_status=0):
        return json.loads(self.wait_for_exit(expected_status).stdout.splitlines()[-1])

    def kill(self):
        """Kill the command and all of its descendants at once."""
        if self.process.poll() is None:
            for process in (self.process, *psutil.Process(self.process.pid).children(True)):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
            self.process.wait()


class JobHarness:
    """One job with its state directory, fault rules and commands."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.state_directory = self.directory / "state"
        self.output_directory = self.directory / "model"
        self.faults = FaultRules(self.directory / "faults")
        self.commands = []
        self.job_path = None

    def write_job(self, step_count=24, **options):
        """Write a job of `step_count` steps, whose last batch is partial, with frequent commits."""
        sample_count = 32 * step_count - 5
        defaults = {
            "sample_counts": (sample_count // 2, sample_count - sample_count // 2),
            "commit": {"interval_steps": 4},
        }
        self.job_path = write_job(self.directory / "job", **defaults | options)

    @contextlib.contextmanager
    def fail_job_file_reads(self):
        """Reads of `job_path` fail with EIO, since no process has mapped its address 0."""
        saved_path = self.job_path.rename(self.job_path.with_suffix(".saved"))
        self.job_path.symlink_to("/proc/self/mem")
        yield
        saved_path.replace(self.job_path)

    def use_released_job_id(self):
        """Before release 0.5.0, all `train` jobs that began without `commit.url` had one ID."""
        self.state_directory.mkdir(parents=True)
        load_disk_id(self.state_directory, LOCAL_JOB_ID)

    def start_command(self, *arguments, environment=None, command_prefix=()):
        environment = (
            self.faults.get_environment() | {"SHARDEMBED_TOKEN": TOKEN} | (environment or {})
        )
        output_path = self.directory / f"command-{len(self.commands)}"
        self.commands.append(Command(arguments, output_path, environment, command_prefix))
        return self.commands[-1]

    def start_train(self, host_count, *options, worker_count=1, command_prefix=()):
        return self.start_command(
            *("train", self.job_path, "--state-dir", self.state_directory),
            *("--hosts", host_count, "--workers-per-host", worker_count),
            *("--output", self.output_directory, "--host-timeout", HOST_TIMEOUT_SECONDS, *options),
            command_prefix=command_prefix,
        )

    def start_agent(self, name, etcd, min_host_count, *options, job_path=None, command_prefix=()):
        return self.start_command(
            *("agent", job_path or self.job_path, "--job-id", JOB_ID, "--name", name),
            *("--etcd", ",".join(etcd.urls), "--address", "127.0.0.1:0", "--workers", 1),
            *("--min-hosts", min_host_count, "--state-dir", self.state_directory / name),
            *("--output", self.output_directory, "--host-timeout", HOST_TIMEOUT_SECONDS, *options),
            command_prefix=command_prefix,
        )

    def read_events(self, event_name, **fields):
        events = read_events(self.state_directory, event_name)
        return [event for event in events if fields.items() <= event.items()]

    def wait_for_event(self, event_name, predicate=lambda _: True, **fields):
        def find_event():
            assert any(c.process.poll() is None for c in self.commands), self.commands[-1].stderr
            return next(filter(predicate, self.read_events(event_name, **fields)), None)

        return wait_until(find_event, f"the event {event_name} with {fields}")

    def wait_for_fault(self, name):
        def has_fired():
            is_running = any(command.process.poll() is None for command in self.commands)
            assert is_running or self.faults.has_fired(name), self.commands[-1].stderr
            return self.faults.has_fired(name)

        wait_until(has_fired, f"the fault {name}")
        return self.faults.get_pid(name)

    def add_step_barrier(self, step, name="barrier"):
        """Block training after `step` steps until `faults.release(name)`."""
        self.faults.add_rule(name, "cluster.step", "block", step=step, host_index=0)

    def add_step_delay(self, name="delay"):
        """Slow down every step until `faults.release(name)`."""
        self.faults.add_rule(name, "cluster.step", "delay", is_repeated=True, host_index=0)

    def get_agent_pid(self, name):
        return self.read_events("agent_started", host=name)[-1]["pid"]

    def get_coordinator_name(self):
        return self.read_events("coordinator_elected")[-1]["host"]

    @functools.cached_property
    def reference(self):
        """The summary of the single-process reference, and its digest after each step."""
        from shardembed.reference.trainer import run_reference

        job, digests = load_job(self.job_path), {}
        summary = run_reference(
            job, None, lambda trainer: digests.update({trainer.progress.step: trainer.get_digest()})
        )
        return summary, digests

    def check_history(self):
        """Every commit equals the reference, and no generation starts before a reported commit."""
        commits = self.read_events("step_committed")
        for event in commits:
            if event["step"]:
                assert event["model_digest"] == self.reference[1][event["step"]], event
        for event in self.read_events("training_started"):
            earlier = [
                c for c in commits if c["host"] == event["host"] and c["time"] < event["time"]
            ]
            assert event["step"] >= max((commit["step"] for commit in earlier), default=0), event

    def check_result(self, command):
        """`command` ends with the reference's model, and has exported it. Return its summary."""
        summary, expected = command.get_summary(), self.reference[0]
        for key in ("committed_step", "committed_samples", "model_digest", "stop_reason"):
            assert summary[key] == expected[key], key
        for key in ("train_loss", "eval_auc", "eval_sample_count"):
            assert summary[key] == expected[key], key
        for key in ("input_statistics", "dynamic_tables"):
            assert summary.get(key) == expected.get(key), key
        assert expected["model_digest"] in (self.output_directory / "model.json").read_text()
        self.check_history()
        return summary

    def close(self):
        for command in self.commands:
            command.kill()
