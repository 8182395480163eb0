"""`stop`, `export` and `predict` beside a fault. They run only with `--scenario`."""

import signal
import sys
import time

from shardembed.export_format.inspection import describe_export, verify_export
from tests.fault_injection.client import run_client_command
from tests.fault_injection.disks import run_command
from tests.fault_injection.record import Violation
from tests.fault_injection.spare_scenarios import SpareScenarios
from tests.fault_injection.testbed import ViolationError


def run_shardembed(*arguments):
    return run_command(sys.executable, "-m", "shardembed", *arguments)


class CommandScenarios(SpareScenarios):
    def stop_during_fault(self):
        """`stop` returns only after the last commit, which the other disks restore."""
        testbed, host = self.testbed, self.rng.choice([self.choose_coordinator(), None])
        host = host or self.choose_members(1)[0]
        others = [other for other in testbed.hosts if other is not host]
        for other in others:
            other.may_exit = True
        host.send_signal(signal.SIGSTOP)
        self.record_fault("stop_beside_paused_host", host)
        if (result := run_client_command(testbed, "stop")).returncode:
            raise ViolationError(Violation("stop", str(result)))
        stop_time = time.time()
        testbed.kill_nodes([host])
        for other in others:
            testbed.wait_until(lambda other=other: self.collect_exit(other), "the end of the job")
        reported = testbed.record.list_events("step_committed")
        steps = {event["step"] for event in reported if event["time"] < stop_time}
        if testbed.record.get_committed_step() > max(steps):
            raise ViolationError(Violation("stop", f"{reported[-1]} follows {result}"))
        self.require_reported_commit(others)
        run_client_command(testbed, "resume").check_returncode()
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_recovery(stop_time)

    def export_during_fault(self):
        """Export from the remaining disks during a recovery, and compare the predictions."""
        testbed, hosts = self.testbed, self.choose_members(2)
        fault_time = self.kill_hosts("export_beside_lost_hosts", hosts)
        reported_step = testbed.record.get_committed_step()
        output = testbed.directory / f"export-{len(self.faults)}"
        disks = [host.disk.state_directory for host in testbed.hosts if host not in hosts]
        run_shardembed("export", *disks, "--output", output / "actual")
        verify_export(str(output / "actual"))
        if (step := describe_export(str(output / "actual"))["step"]) < reported_step:
            raise ViolationError(Violation("P1", f"step {step} < {reported_step} was exported"))
        self.require_recovery(fault_time, hosts)
        fault_time = self.kill_hosts("kill_all", testbed.hosts)
        job_path, *arguments = map(str, testbed.agent_arguments)
        overrides = [argument for argument in arguments if argument.startswith("--set=")]
        overrides.append(f"--set=training.max_steps={step}")
        run_shardembed("reference", job_path, *overrides, "--output", output / "expected")
        actual, expected = (
            run_shardembed("predict", output / name, testbed.directory / "job/eval", "--workers=1")
            for name in ("actual", "expected")
        )
        if not expected or actual != expected:
            raise ViolationError(Violation("P4", f"the predictions of {output} differ"))
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_recovery(fault_time)
