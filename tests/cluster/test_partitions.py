"""Partitions between the network namespaces of `train --link-bandwidth`."""

import os
import shutil
import signal
import subprocess

import pytest

from shardembed.launcher.namespaces import NETWORK

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("nft") or not shutil.which("tc"),
    reason="needs root, iproute2 and nftables",
)


def apply_firewall(harness, host_index, script):
    pid = harness.get_agent_pid(f"host-{host_index}")
    assert os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net")
    command = ["nsenter", f"--net=/proc/{pid}/ns/net", "nft", "-f", "-"]
    subprocess.run(command, input=script, text=True, check=True)


def drop_packets(harness, host_index, source_indices):
    addresses = ", ".join(str(NETWORK[index + 1]) for index in source_indices)
    chain = f"type filter hook input priority 0; ip saddr {{ {addresses} }} drop;"
    apply_firewall(harness, host_index, f"table ip partition {{ chain input {{ {chain} }}; }}")


@pytest.mark.parametrize("is_coordinator", [False, True])
@pytest.mark.parametrize("is_single_pair", [False, True])
def test_one_way_partition_excludes_one_host_until_it_heals(
    harness, is_coordinator, is_single_pair
):
    harness.write_job(300)
    harness.add_step_delay()
    command = harness.start_train(4, "--link-bandwidth", "1gbit", "--host-timeout", 4)
    harness.wait_for_event("step_committed", step=4)
    coordinator_index = int(harness.get_coordinator_name().removeprefix("host-"))
    index = coordinator_index if is_coordinator else (coordinator_index + 1) % 4
    drop_packets(harness, index, [(index + 1) % 4] if is_single_pair else set(range(4)) - {index})
    start = harness.wait_for_event("training_started", host_count=3)
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"] + 8)
    assert harness.read_events("training_started")[-1]["generation"] == start["generation"]
    apply_firewall(harness, index, "delete table ip partition")
    harness.wait_for_event("training_started", lambda e: e["time"] > start["time"], host_count=4)
    harness.faults.release("delay")
    assert harness.check_result(command)["recovery_count"] == 1


@pytest.mark.parametrize("outcome", ["returns", "lost", "coordinator is killed"])
def test_files_are_repaired_while_the_job_waits_for_an_unreachable_host(harness, outcome):
    harness.write_job(24, commit={"interval_steps": 8})
    harness.add_step_barrier(10)
    harness.faults.add_rule("repair", "commit.pieces_copied", "block")
    command = harness.start_train(5, "--link-bandwidth", "1gbit", "--host-timeout", 10)
    harness.wait_for_fault("barrier")
    harness.wait_for_event("step_committed", step=8)
    index = (int(harness.get_coordinator_name().removeprefix("host-")) + 1) % 5
    drop_packets(harness, index, set(range(5)) - {index})
    coordinator_pid = harness.wait_for_fault("repair")
    assert not harness.read_events("training_paused", host=harness.get_coordinator_name())
    if outcome == "returns":
        apply_firewall(harness, index, "delete table ip partition")
    elif outcome == "coordinator is killed":
        os.kill(coordinator_pid, signal.SIGKILL)
    harness.faults.release("repair")
    harness.faults.release("barrier")
    if outcome != "returns":
        harness.wait_for_event("step_committed", step=16)
        apply_firewall(harness, index, "delete table ip partition")
    harness.check_result(command)
