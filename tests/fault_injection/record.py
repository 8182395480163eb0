"""What the hosts of one job reported, and the checks of that record against the promises."""

import collections
import json
import math
import re
from pathlib import Path
from typing import NamedTuple

SUMMARY_KEYS = (
    "committed_step",
    "committed_samples",
    "model_digest",
    "train_loss",
    "eval_auc",
    "eval_sample_count",
    "dynamic_tables",
)


class Violation(NamedTuple):
    promise: str
    message: str


class Record:
    """Follows every `events.jsonl` below `directory`. An event's `host` is its directory."""

    def __init__(self, directory: Path, pattern="*/events.jsonl"):
        self._directory, self._pattern = directory, pattern
        self._offsets = collections.Counter()
        self._events = collections.defaultdict(list)
        # The time of each change of `commit.url`, by the step of etcd's head. The job may then
        # resume from that step without a report, which needs its files at the new URL.
        self.url_change_times = {}
        self.read_new_events()

    def read_new_events(self):
        for path in self._directory.glob(self._pattern):
            with path.open("rb") as file:
                file.seek(self._offsets[path])
                lines = file.read().split(b"\n")[:-1]
            for line in lines:
                self._offsets[path] += len(line) + 1
                event = json.loads(line) | {"host": path.parent.name}
                self._events[event["event"]].append(event)

    def list_events(self, name, after=0.0, **fields):
        events = (e for e in self._events[name] if e["time"] > after)
        events = (e for e in events if fields.items() <= e.items())
        return sorted(events, key=lambda event: event["time"])

    def get_committed_step(self):
        return max((event["step"] for event in self._events["step_committed"]), default=-1)

    def list_status_commits(self):
        """Return the runs of `status --json` that report a commit, with `status` and `step`."""
        events = [
            event | {"status": json.loads(event["output"] or "{}")}
            for event in self.list_events("command_run")
            if event["arguments"][0] == "status"
        ]
        events = [event | {"step": event["status"].get("committed_step")} for event in events]
        return [event for event in events if event["step"] is not None]

    def list_generations(self, after=0.0):
        """Return the `training_started` events of each generation that began later than `after`.

        A paused host can report its start long after the others, so the first event counts.
        """
        generations, latest = [], {}
        for event in self.list_events("training_started"):
            key = (event["generation"], event["step"], event["host_count"])
            # A job that has lost all of its state repeats a generation number.
            if key not in latest or any(other["host"] == event["host"] for other in latest[key]):
                latest[key] = []
                generations.append(latest[key])
            latest[key].append(event)
        generations = self._backdate_superseded_generations(generations)
        return [events for events in generations if events[0]["time"] > after]

    def _backdate_superseded_generations(self, generations):
        """Date a generation that could not train just before the first one with a higher number.

        A coordinator that is paused before it sends `Train` can start its own host after it has
        been replaced. The checks then apply to that generation at the time of its replacement.
        """
        ordered = []
        for events in generations:
            first = events[0]
            successors = [
                other for other in ordered if other[0]["generation"] > first["generation"]
            ]
            if successors and self._is_fenced(events, successors):
                start_time = math.nextafter(successors[0][0]["time"], 0)
                ordered.insert(
                    ordered.index(successors[0]), [first | {"time": start_time}, *events[1:]]
                )
            else:
                ordered.append(events)
        return ordered

    def _is_fenced(self, events, successors):
        """Return whether only hosts that missed `successors` started, and none finished a step."""
        later_starts = [start for starts in successors for start in starts]
        return len(events) < events[0]["host_count"] and not any(
            self._has_finished_step(event)
            or any(s["host"] == event["host"] and s["time"] < event["time"] for s in later_starts)
            for event in events
        )

    def _has_finished_step(self, start):
        next_starts = self.list_events("training_started", start["time"], host=start["host"])
        end_time = next_starts[0]["time"] if next_starts else math.inf
        steps = self.list_events("first_step_finished", start["time"], host=start["host"])
        return any(step["time"] < end_time for step in steps)

    def get_members(self):
        """Return the names of the hosts that have started the newest generation."""
        return {event["host"] for event in ([[], *self.list_generations()])[-1]}

    def get_coordinator(self):
        return self.list_events("coordinator_elected")[-1]["host"]


def check_commits(record, reference):
    for event in record.list_events("step_committed"):
        digest, sample_count = reference.states.get(event["step"], (None, None))
        if event["step"] and event["model_digest"] != digest:
            yield Violation("P4", f"the reference's digest is {digest}, but {event}")
        if event["step"] and event["sample_count"] != sample_count:
            yield Violation("P2", f"the input has {sample_count} samples, but {event}")


def check_statuses(record, reference):
    generations, previous_step = record.list_generations(), 0
    for event in record.list_status_commits():
        step, actual = event["step"], event["status"]["model_digest"]
        if event["status"].get("min_committed_step") is None:  # Otherwise it is a lower bound.
            if step < previous_step:
                yield Violation("P1", f"status reported step {previous_step} before {event}")
            previous_step = step
        expected = reference.dynamic_tables.get(step)
        if step and (tables := event["status"].get("dynamic_tables")) and tables != expected:
            yield Violation("P4", f"status has {tables} at step {step}, not {expected}")
        if step and actual != (digest := reference.states[step][0]):
            yield Violation("P4", f"status has the digest {actual} at step {step}, not {digest}")
        for first, *_ in generations:
            if first["time"] > event["time"] and first["step"] < step:
                yield Violation("P1", f"status reported step {step} before {first}")
    for event in record.list_events("command_run"):
        if "Traceback" in event["error"]:
            yield Violation("clear errors", f"{event['arguments']} printed {event['error']}")


def check_evaluations(record, reference):
    for event in record.list_events("evaluated"):
        if (metrics := reference.evaluations.get(event["step"])) not in (None, event["metrics"]):
            yield Violation("P4", f"the reference's metrics are {metrics}, but {event}")


def check_restored_steps(record):
    commits = record.list_events("step_committed")
    for first, *_ in record.list_generations():
        step = max((c["step"] for c in commits if c["time"] < first["time"]), default=0)
        follows_url_change = first["time"] > record.url_change_times.get(first["step"], math.inf)
        if first["step"] < step:
            yield Violation("P1", f"step {step} was reported as committed before {first}")
        elif first["step"] > step and not follows_url_change:
            yield Violation("P5", f"only step {step} was reported as committed before {first}")


def check_generations(record):
    """Each generation number has one step and one host per index, and the numbers increase."""
    previous = None
    for events in record.list_generations():
        indices = [event["host_index"] for event in events]
        if len(set(indices)) < len(indices) or max(indices) >= events[0]["host_count"]:
            yield Violation("P5", f"the host indices are {indices} in {events[0]}")
        if previous and events[0]["generation"] <= previous["generation"]:
            yield Violation("fencing", f"{events[0]} follows {previous}")
        previous = events[0]


def check_summaries(record, reference):
    for event in record.list_events("job_finished"):
        for key in SUMMARY_KEYS:
            if (value := event["summary"].get(key)) != (expected := reference.summary.get(key)):
                message = f"{key} is {value} on {event['host']}, expected {expected}"
                yield Violation("P2" if "sample" in key else "P4", message)


def check_progress_timeouts(record, progress_seconds, hang_intervals):
    """The progress timeout may end a generation only within one of `hang_intervals`.

    Each is the start and end time of an injected hang that nothing else can detect.
    """
    # The coordinator's rule, and the calls and the mesh connections that have the same timeout.
    pattern = re.compile(rf"no progress in|no (progress for|handshake within) {progress_seconds} s")
    for event in record.list_events("generation_failed"):
        is_expected = any(start <= event["time"] <= end for start, end in hang_intervals)
        if pattern.search(event["reason"]) and not is_expected:
            yield Violation("detection", f"only the progress timeout detected a fault: {event}")


def check_record(record, reference):
    return [
        *check_commits(record, reference),
        *check_statuses(record, reference),
        *check_evaluations(record, reference),
        *check_restored_steps(record),
        *check_generations(record),
        *check_summaries(record, reference),
    ]
