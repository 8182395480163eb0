"""One host computes NaN while the others update their rows. They run only with `--scenario`."""

import signal
import time

from tests.fault_injection.injector import TRIGGER_TIMEOUT_SECONDS
from tests.fault_injection.record import Violation
from tests.fault_injection.storage_scenarios import StorageScenarios
from tests.fault_injection.testbed import ViolationError, is_stopped, send_signal

# The second fault must arrive within the step.
TRIGGER_POLL_SECONDS = 0.001
# The time in which the other workers update rows. The watchdog needs longer.
UPDATE_SECONDS = 0.2
# The failure ends the job with 1. A host that got SIGTERM may have left before that.
EXIT_STATUSES = {False: (1,), True: (1, 75)}


class NanScenarios(StorageScenarios):
    def write_nan(self, second_fault=None):
        """The job ends, or a second fault discards the step. No commit has a part of that step."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        host, other = self.rng.sample(testbed.hosts, 2)
        workers = testbed.list_workers(host)
        for member in testbed.hosts:
            member.may_exit = True
        action = "write_nan_and_pause_at_summary" if second_fault == "kill" else "write_nan"
        host.arm_trigger("worker.gradients", action)
        deadline = time.monotonic() + TRIGGER_TIMEOUT_SECONDS
        while not host.has_trigger_fired() and time.monotonic() < deadline:
            time.sleep(TRIGGER_POLL_SECONDS)
        if second_fault == "kill":
            stopped = testbed.wait_until(lambda: list(filter(is_stopped, workers)), "the summary")
            time.sleep(UPDATE_SECONDS)
            send_signal(stopped, signal.SIGKILL)
        elif second_fault == "terminate":
            other.process.terminate()
        if not host.disarm_trigger():
            raise ViolationError(Violation("P5", f"{host.name} computed no gradient"))
        fault_time = self.record_fault("_".join(filter(None, ["nan", second_fault])), host, other)

        def has_reacted():
            if all(member.process.poll() is not None for member in testbed.hosts):
                return "exited"
            starts = [events[0] for events in testbed.record.list_generations(fault_time)]
            has_committed = starts and testbed.record.get_committed_step() > starts[0]["step"]
            return "recovered" if second_fault and has_committed else None

        if testbed.wait_until(has_reacted, "the end of the job after NaN") == "exited":
            for member in testbed.hosts:
                is_terminated = second_fault == "terminate" and member is other
                if (status := member.process.returncode) not in EXIT_STATUSES[is_terminated]:
                    message = f"{member.name} exited with status {status} after NaN"
                    raise ViolationError(Violation("exit status", message))
        testbed.kill_nodes(testbed.hosts)
        start_time = time.time()
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_members(testbed.hosts, start_time)

    def write_nan_and_kill_worker(self):
        """The worker dies before it sends the summary that reports the NaN."""
        self.write_nan("kill")

    def write_nan_and_terminate_agent(self):
        self.write_nan("terminate")
