"""The steps that scenarios share: injecting and counting a fault, and requiring a recovery."""

import json
import signal
import time

from shardembed.errors import ShardembedError
from shardembed.export_format.inspection import describe_export, verify_export
from tests.fault_injection.record import Violation
from tests.fault_injection.testbed import ViolationError, send_signal

REDUNDANT_HOST_COUNT = 3
# A trigger that no process reaches within this time is disarmed, and is not counted as a fault.
TRIGGER_TIMEOUT_SECONDS = 12
FINAL_STEP_COUNT = 40


class FaultInjector:
    def __init__(self, testbed, rng):
        self.testbed, self.rng = testbed, rng
        self.faults = []
        # The start and end times of the hangs that only the progress timeout can detect.
        self.hang_intervals = []
        self.export_digest = None

    def record_fault(self, kind, *nodes, **details):
        """Count one fault, however many nodes it hits. Return its time."""
        fault = {"kind": kind, "time": time.time(), "nodes": [n.name for n in nodes]} | details
        self.faults.append(fault)
        with (self.testbed.directory / "faults.jsonl").open("a") as file:
            print(json.dumps(fault), file=file)
        return fault["time"]

    def choose_members(self, count):
        """Wait until the job can lose `count` members, and return that many at random."""
        testbed = self.testbed
        required_count = min(REDUNDANT_HOST_COUNT + count, len(testbed.hosts))
        description = f"a commit with {required_count} hosts"
        testbed.wait_for_generation(0, lambda names: len(names) >= required_count, description)
        return self.rng.sample(testbed.get_members(), count)

    def choose_coordinator(self):
        self.choose_members(1)
        return self.testbed.get_coordinator()

    def wait_for_trigger(self, host):
        return self.testbed.poll_until(host.has_trigger_fired, TRIGGER_TIMEOUT_SECONDS)

    def require_recovery(self, fault_time, lost_hosts):
        testbed = self.testbed
        if len(testbed.hosts) - len(lost_hosts) < REDUNDANT_HOST_COUNT:
            return
        if set(lost_hosts) & set(testbed.get_members()):
            testbed.wait_for_recovery(fault_time, lost_hosts)
        testbed.wait_for_commit()

    def require_no_recovery(self, start_time):
        self.testbed.wait_for_commit()
        for event in self.testbed.record.list_events("training_paused", start_time):
            if event["is_fault"]:
                raise ViolationError(Violation("no false recovery", str(event)))

    def restart_hosts(self, hosts, fault_time):
        """Restart `hosts` after the recovery, or at once as a service manager does."""
        if self.rng.random() < 0.7:
            self.require_recovery(fault_time, hosts)
        self.testbed.start_agents(hosts)
        self.testbed.wait_for_commit()

    def restart_corrupt_hosts(self, hosts, fault_time):
        self.restart_hosts(hosts, fault_time)
        self.testbed.wait_for_members(hosts, fault_time)

    def kill_hosts(self, kind, hosts, **details):
        # The job can recover before `kill_nodes` returns, so the fault dates from the stop.
        send_signal([host.process for host in hosts if host.process], signal.SIGSTOP)
        fault_time = self.record_fault(kind, *hosts, **details)
        self.testbed.kill_nodes(hosts)
        return fault_time

    def terminate_hosts(self, kind, hosts):
        fault_time = self.record_fault(kind, *hosts)
        for host in hosts:
            host.may_exit = True
            host.process.terminate()
        return fault_time

    def collect_exit(self, host):
        """Return whether the agent of `host`, which got SIGTERM, has exited."""
        if host.process.poll() is None:
            return False
        if host.process.returncode != 75:
            message = f"{host.name} exited with status {host.process.returncode} after SIGTERM"
            raise ViolationError(Violation("exit status", message))
        host.kill()
        return True

    def require_refusal(self, host):
        """The agent of `host`, which has just been started, must exit with status 2."""
        host.may_exit = True
        self.testbed.wait_until(lambda: host.process.poll() is not None, "the refusal")
        if host.process.returncode != 2:
            message = f"{host.name} exited with status {host.process.returncode}, not 2"
            raise ViolationError(Violation("exit status", message))
        host.kill()

    def delete_disks_at_exit(self, hosts, timeout=None):
        """Without `timeout`, the agents of all `hosts` must exit."""

        def delete_disks():
            for host in hosts:
                if host.process and host.may_exit and self.collect_exit(host):
                    host.disk.replace()
            return not any(host.process for host in hosts)

        if timeout is None:
            self.testbed.wait_until(delete_disks, "the exits after SIGTERM")
        else:
            self.testbed.poll_until(delete_disks, timeout)

    def require_no_replay(self, start_time):
        record = self.testbed.record
        for pause in record.list_events("training_paused", start_time):
            starts = record.list_events("training_started", pause["time"])
            if any(start["step"] < pause["step"] for start in starts):
                raise ViolationError(Violation("no replay", f"{starts[0]} follows {pause}"))

    def set_partition(self, links):
        """Drop the packets of each (sender, receiver) in `links`. No links heals the network."""
        for node in self.testbed.nodes:
            node.drop_packets_from([sender for sender, receiver in links if receiver is node])

    def split_network(self, first_side, second_side):
        links = [(first, second) for first in first_side for second in second_side]
        self.set_partition(links + [(second, first) for first, second in links])

    def heal_network(self):
        self.set_partition([])
        self.testbed.wait_for_commit()

    def list_other_nodes(self, *nodes):
        return [node for node in self.testbed.nodes if node not in nodes]

    def pause_host(self, kind, host):
        host.send_signal(signal.SIGSTOP)
        fault_time = self.record_fault(kind, host)
        if self.rng.random() < 0.6:
            self.require_recovery(fault_time, [host])
        else:  # The pause ends near the host timeout.
            self.testbed.sleep(self.rng.uniform(1, 6))
        host.send_signal(signal.SIGCONT)
        self.testbed.wait_for_commit()

    def restart_all_hosts(self, is_etcd_emptied=False):
        """Resume on a random host count that lacks at most two disks, then add the others."""
        testbed, start_time = self.testbed, time.time()
        missing_count = self.rng.randint(0, min(2, len(testbed.hosts) - REDUNDANT_HOST_COUNT))
        missing = self.rng.sample(testbed.hosts, missing_count)
        testbed.start_agents([host for host in testbed.hosts if host not in missing])
        if is_etcd_emptied and self.get_commit_url() is None:
            testbed.resume_from_latest_commit(len(testbed.hosts) - missing_count)
        testbed.wait_for_recovery(start_time)
        testbed.start_agents(missing)

    def set_last_step(self, step_count=FINAL_STEP_COUNT):
        """No agent may run. Those that start later end the job after `step_count` more steps."""
        record = self.testbed.record
        record.read_new_events()
        # A commit that was durable but not yet reported may be restored.
        progress_steps = [event["step"] for event in record.list_events("progress")]
        last_step = max([record.get_committed_step(), *progress_steps]) + step_count
        self.testbed.agent_arguments += ["--set", f"training.max_steps={last_step}"]
        return last_step

    def require_finished_job(self, hosts, last_step):
        """The agents of `hosts` have exited. Check their summaries and verify the export."""
        record, arguments = self.testbed.record, self.testbed.agent_arguments
        record.read_new_events()
        for host in hosts:
            summaries = [e["summary"] for e in record.list_events("job_finished", host=host.name)]
            if host.process.returncode or [s["committed_step"] for s in summaries] != [last_step]:
                message = (
                    f"{host.name} exited with status {host.process.returncode} and {summaries}"
                )
                raise ViolationError(Violation("P5", message))
        output = str(arguments[arguments.index("--output") + 1])
        try:
            verify_export(output)
        except ShardembedError as error:
            raise ViolationError(Violation("export", str(error))) from error
        self.export_digest = describe_export(output)["model_digest"]
