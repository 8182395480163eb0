"""The verdicts of the report on a large run."""

import gzip
import json

from benchmarks.multihost.scale_report import Run, print_run


def write_run(path, slow_step_seconds, recovery_seconds):
    """Steps take 1 s from time 30 on. The coordinator is lost at 100, and a member at 140."""
    resume_time = 140 + recovery_seconds
    events = [
        (0, "agent_launched", {}),
        (20, "plan_chosen", {"exchange_bytes_per_sample": 2000, "table_routes": ["grid"]}),
        (100, "fault_injected", {"kind": "destroy-coordinator"}),
        (105, "slow_step_finished", {"step_seconds": slow_step_seconds}),
        (110, "coordinator_elected", {}),
        (112, "step_committed", {"step": 70, "model_digest": "a", "commit_bytes": 0}),
        (140, "fault_injected", {"kind": "destroy"}),
        (200, "schedule_finished", {}),
    ]
    for generation, time in enumerate((30, resume_time)):
        events.append((time - 1, "training_started", {"generation": generation, "host_count": 1}))
        events.append((time, "first_step_finished", {}))
    for time in range(30, 140):
        events.append((time, "progress", {"step": time, "sample_count": time, "step_seconds": 1}))
        events.append((time, "resources", {"sent_bytes": 3000 * time, "memory_mib": 1}))
    with gzip.open(path, "wt") as output:
        for time, name, fields in events:
            print(json.dumps({"time": time, "event": name, "host": "a"} | fields), file=output)
    return Run(path)


def list_verdicts(output):
    return [line.split()[0] for line in output.splitlines() if not line.startswith(" ")]


def test_each_limit_decides_its_own_verdict(tmp_path, capsys):
    print_run(write_run(tmp_path / "run.gz", 2.9, 39), {70: "a"})
    output = capsys.readouterr().out
    assert list_verdicts(output) == ["MET"] * 5
    assert "1 samples/s. kB per sample: 3 on the interfaces" in output
    print_run(write_run(tmp_path / "run.gz", 3.1, 41), {70: "b"})
    assert list_verdicts(capsys.readouterr().out) == ["MET", "MET", "MISSED", "MISSED", "MISSED"]
    print_run(write_run(tmp_path / "run.gz", 2.9, 39), {})
    assert list_verdicts(capsys.readouterr().out)[-1] == "MISSED"
