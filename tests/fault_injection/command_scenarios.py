"""`stop`, `export` and `predict` beside a fault. They run only with `--scenario`."""

import re
import signal
import time
from pathlib import Path

from shardembed.export_format.inspection import describe_export, verify_export
from tests.fault_injection.client import run_client_command, run_recorded_command
from tests.fault_injection.record import Violation
from tests.fault_injection.spare_scenarios import SpareScenarios
from tests.fault_injection.testbed import ViolationError


class CommandScenarios(SpareScenarios):
    def run_shardembed(self, *arguments):
        if (result := run_recorded_command(self.testbed, *arguments)).returncode:
            raise ViolationError(Violation("exit status", str(result)))
        return result.stdout

    def require_reference_scores(self, export, step):
        """`predict` and `evaluate` give the same output for `export` as for the reference's."""
        job_path, *arguments = map(str, self.testbed.agent_arguments)
        # The reference reads the Parquet files, since the job's Delta table has changed.
        overrides = [a for a in arguments if re.match(r"--set=(?!data\.train=)", a)]
        overrides.append(f"--set=training.max_steps={step}")
        expected_export = self.testbed.directory / f"reference-{len(self.faults)}"
        self.run_shardembed("reference", job_path, *overrides, "--output", expected_export)
        for command in (["predict"], ["evaluate", "--json"]):
            actual, expected = (
                self.run_shardembed(*command, path, Path(job_path).with_name("eval"), "--workers=1")
                for path in (export, expected_export)
            )
            if not expected or actual != expected:
                raise ViolationError(Violation("P4", f"the output of {command} {export} differs"))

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
        is_step_printed = f"Step {max(steps)} is committed" in result.stderr
        if testbed.record.get_committed_step() > max(steps) or not is_step_printed:
            raise ViolationError(Violation("stop", f"the last commit is {reported[-1]}: {result}"))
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
        self.run_shardembed("export", *disks, "--output", output)
        verify_export(str(output))
        if (step := describe_export(str(output))["step"]) < reported_step:
            raise ViolationError(Violation("P1", f"step {step} < {reported_step} was exported"))
        self.require_recovery(fault_time, hosts)
        fault_time = self.kill_hosts("kill_all", testbed.hosts)
        self.require_reference_scores(output, step)
        testbed.start_agents(testbed.hosts)
        testbed.wait_for_recovery(fault_time)
