"""A short fault injection passes, and fails for each injected bug."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

REQUIRED_PROGRAMS = ("etcd", "etcdctl", "ip", "nft", "nsenter", "mkfs.ext4")
MISSING_PROGRAMS = [program for program in REQUIRED_PROGRAMS if not shutil.which(program)]

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces and mounts need root"),
    pytest.mark.skipif(not Path("/dev/loop-control").exists(), reason="no loop devices"),
    pytest.mark.skipif(bool(MISSING_PROGRAMS), reason=f"not installed: {MISSING_PROGRAMS}"),
]


def run_fault_injection(directory, seed, host_count, scenario_names, *options):
    arguments = [
        *(sys.executable, "-m", "tests.fault_injection.__main__", directory, "--job-count", 1),
        *("--first-seed", seed, "--host-count", host_count, "--worker-count", 1, *options),
        *(f"--scenario={name}" for name in scenario_names),
    ]
    process = subprocess.run(list(map(str, arguments)), cwd=Path(__file__).parents[2])
    result = json.loads((directory / f"seed-{seed}" / "result.json").read_text())
    assert process.returncode == bool(result["violations"])
    return result


def test_short_fault_injection_has_no_violation(tmp_path):
    scenario_names = (
        "hang_worker_in_update",
        "partition_pair",
        "fill_disk",
        "pause_coordinator_at_write",
        "fail_etcd_leader",
        "lose_power_and_etcd",
        "preempt_hosts",
    )
    result = run_fault_injection(tmp_path, 1, 4, scenario_names, "--no-export")
    assert result["violations"] == []
    assert len(result["fault_counts"]) == len(scenario_names)


def test_dynamic_tables_survive_faults_and_changes_of_members(tmp_path):
    scenario_names = ("kill_worker_in_key_task", "fail_during_commit_on_failure", "preempt_hosts")
    features = ("dynamic_tables", "evaluation", "local_snapshots", "pre_images")
    result = run_fault_injection(
        tmp_path, 1, 4, scenario_names, *(f"--feature={n}" for n in features)
    )
    assert result["violations"] == []


@pytest.mark.parametrize(
    ("injected_bug", "scenario_name", "expected_promises"),
    [
        ("no_fsync", "lose_power_and_etcd", {"P1"}),
        ("no_fence", "hang_worker_in_update", {"fencing"}),
        ("no_undo", "kill_worker_after_first_update", {"P4"}),
        ("no_watchdog", "hang_worker_in_update", {"detection"}),
        ("doubled_gradient", "kill_worker", {"P4"}),
        ("prefetch_position", "kill_worker", {"P4"}),
    ],
)
def test_injected_bug_is_caught(tmp_path, injected_bug, scenario_name, expected_promises):
    options = ("--no-export", "--injected-bug", injected_bug)
    if injected_bug == "no_undo":  # Without pre-images, no step is undone.
        options += ("--feature", "pre_images")
    result = run_fault_injection(tmp_path, 0, 3, [scenario_name], *options)
    assert expected_promises & {promise for promise, _ in result["violations"]}
