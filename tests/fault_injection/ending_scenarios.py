"""A fault in the evaluation that overlaps the last commit. It runs only with `--scenario`."""

import signal

from tests.fault_injection.nan_scenarios import NanScenarios
from tests.fault_injection.testbed import send_signal

REMAINING_STEP_COUNT = 60


class EndingScenarios(NanScenarios):
    def fail_in_final_evaluation(self):
        """It ends the job, so it needs `--no-export`, and no evaluation during training."""
        testbed = self.testbed
        testbed.wait_for_members(testbed.hosts)
        host, kind = self.rng.choice(testbed.hosts), self.rng.choice(["kill", "crash", "lost_disk"])
        self.kill_hosts("kill_all", testbed.hosts)
        last_step = self.set_last_step(REMAINING_STEP_COUNT)
        host.arm_trigger("evaluation.scored", "pause")
        testbed.start_agents(testbed.hosts)
        testbed.wait_until(host.has_trigger_fired, "the final evaluation")
        details = {"is_committed": testbed.record.get_committed_step() == last_step}
        for member in testbed.hosts:
            member.may_exit = True
        if kind == "lost_disk":
            self.kill_hosts("lost_disk_in_evaluation", [host], **details)
            host.disk.replace()
        else:
            self.record_fault(f"{kind}_worker_in_evaluation", host, **details)
            signal_number = signal.SIGKILL if kind == "kill" else signal.SIGBUS
            send_signal(testbed.list_workers(host)[:1], signal_number)
            host.send_signal(signal.SIGCONT)
        hosts = [member for member in testbed.hosts if member.process]
        testbed.wait_until(lambda: all(h.process.poll() is not None for h in hosts), "the exits")
        self.require_finished_job(hosts, last_step)
