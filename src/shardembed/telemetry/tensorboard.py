"""Copies the scalars of progress and evaluation events to TensorBoard event files."""

import time
from pathlib import Path

import msgspec
from tensorboard.compat.proto import event_pb2, summary_pb2
from tensorboard.summary.writer.record_writer import RecordWriter

from shardembed.telemetry.events import EvaluatedEvent, Event, ProgressEvent

DIRECTORY_NAME = "tensorboard"


def list_scalars(event: ProgressEvent | EvaluatedEvent) -> dict[str, float | None]:
    if isinstance(event, ProgressEvent):
        return {
            "train/loss": event.train_loss,
            "train/samples_per_second": event.samples_per_second,
        }
    return {
        f"eval/{label}/{name}": value
        for label, metrics in event.metrics.items()
        for name, value in msgspec.structs.asdict(metrics).items()
    }


class TensorBoardLog:
    """Only host 0 of a generation writes, since all hosts have the same values."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / DIRECTORY_NAME / f"events.out.tfevents.{time.time_ns()}"

    def write_event(self, event: Event) -> None:
        if isinstance(event, ProgressEvent | EvaluatedEvent) and event.host_index == 0:
            summary = summary_pb2.Summary()
            for tag, value in list_scalars(event).items():
                if value is not None:
                    summary.value.add(tag=tag, simple_value=value)
            record = event_pb2.Event(wall_time=event.time, step=event.step, summary=summary)
            self._path.parent.mkdir(exist_ok=True)
            # Unlike `EventFileWriter`, this has no thread that a full disk could end.
            with self._path.open("ab") as file:
                RecordWriter(file).write(record.SerializeToString())
