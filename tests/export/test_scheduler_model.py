"""A seeded scheduler runs the job of docs/nightly.md, and a model of days checks each command.

No command has a state directory. `max_steps` stands for the deadline, which `reference` ignores.
"""

import random
import tarfile
from pathlib import Path

import deltalake
import numpy as np
import pyarrow as pa
import pytest

from shardembed.data.dense_vectors import load_expanded_job
from shardembed.errors import InvalidJobError, QualityGateError
from shardembed.export.publishing.rollback import restore_previous_export
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index
from tests.support.jobs import format_toml_value
from tests.support.warehouse import DeltaWriter, create_table

FIXTURE_PATH = Path(__file__).parents[1] / "compatibility/table-nights-0.5.0.tar.xz"
ROW_COUNT, COMMAND_COUNT = 3000, 45


def draw_day(day, row_count, seed, has_prices=True):
    """Half of the rows are clicks and a fifth have a price, but few or none of the first ones."""
    rng, positions = np.random.default_rng((day, seed)), np.arange(row_count) / row_count
    return pa.table(
        {
            "day": np.full(row_count, day),
            "item": rng.integers(0, 40, row_count),
            "price": pa.array(rng.uniform(0, 6, row_count), mask=positions < 1 - 0.2 * has_prices),
            "label": (rng.random(row_count) < positions).astype(np.int64),
        }
    )


class ReleasedWriter(DeltaWriter):
    def __init__(self, url):
        self.url, self._options = str(url), None
        self.source = {"format": "delta", "url": self.url}

    def compact_files(self):
        deltalake.DeltaTable(self.url).optimize.compact()


class Scheduler:
    def __init__(self, directory, writer, seed):
        self._directory, self._writer, self._rng = directory, writer, random.Random(seed)
        self._output = directory / "model"
        self._commands = {}  # The settings of each day's command.
        self._changed_days = set()  # Their files have changed since the first attempt.
        self._lineages = [[1]]  # The days of each export that is not withdrawn.

    def run_job(self, *overrides):
        settings = [f"data.train={format_toml_value(self._writer.source)}", "export.keep_count=99"]
        job = load_expanded_job(self._directory / "job.toml", [*settings, *overrides])
        return run_reference(job, self._output)

    def _run_day(self, day):
        """Return the exit status, the summary, and whether the output has changed."""
        export_id, summary = read_index(self._output).export_id, None
        selection = (f"data.train.filter=day = {day}", f"training.run_name={day}")
        try:
            status, summary = 0, self.run_job(*selection, *self._commands[day])
        except (InvalidJobError, QualityGateError) as error:
            status = error.exit_status
        return status, summary, read_index(self._output).export_id != export_id

    def _add_day(self, overrides, has_prices=True):
        self._commands[day := len(self._commands) + 2] = overrides
        self._writer.append_rows(draw_day(day, ROW_COUNT, 0, has_prices))
        return day

    def run_new_night(self):
        is_cold, is_late = self._rng.random() < 0.2, self._rng.random() < 0.3
        overrides = ["warm_start.path=model"] * (not is_cold) + ["training.max_steps=5"] * is_late
        day = self._add_day(overrides)
        status, summary, is_changed = self._run_day(day)
        assert (status, is_changed) == (0, True), "an intact new day is published"
        assert summary["committed_samples"] == (5 * 128 if is_late else ROW_COUNT)
        self._lineages.append([day] if is_cold else [*self._lineages[-1], day])

    def run_corrupt_night(self):
        if len(self._lineages) > 1:  # Release 0.5.0 has not counted these nulls.
            day = self._add_day(["warm_start.path=model"], has_prices=False)
            assert self._run_day(day) == (3, None, False), "a corrupt day is withheld"

    def retry_night(self):
        published_days = sorted({x for each in self._lineages for x in each} - {1})
        day = self._rng.choice([*self._commands, *published_days])
        if day in self._changed_days and self._lineages[-1] == [day]:
            return  # A cold start may replace its own result.
        status, summary, is_changed = self._run_day(day)
        assert not is_changed, "no day is trained twice, and no withdrawn one is published"
        if day not in self._lineages[-1]:
            assert status, "status 0 means that the published model has the day"
        elif day not in self._changed_days:
            is_late = "training.max_steps=5" in self._commands[day]
            assert (status, summary["stop_reason"]) == (0, "max_steps" if is_late else "completed")

    def roll_back(self):
        if len(self._lineages) > 2:
            restore_previous_export(self._output)
            self._lineages.pop()

    def add_late_rows(self):
        self._changed_days.add(day := self._rng.choice(list(self._commands)))
        rows = draw_day(day, 30, self._rng.randrange(1, 10**9), has_prices=False)
        self._writer.append_rows(rows)

    def compact_table(self):
        self._writer.compact_files()
        self._changed_days.update(self._commands)

    def run_commands(self):
        self.run_new_night()
        operations = {
            self.run_new_night: 5,
            self.retry_night: 8,
            self.run_corrupt_night: 1,
            self.roll_back: 2,
            self.add_late_rows: 2,
            self.compact_table: 1,
        }
        for operation in self._rng.choices(list(operations), operations.values(), k=COMMAND_COUNT):
            operation()


@pytest.mark.parametrize(("start", "seed"), [("0.5.0", 0), ("delta", 1), ("iceberg", 2)])
def test_nights_need_no_operator(tmp_path, monkeypatch, start, seed):
    """The first model has trained on the whole table, which is not partitioned."""
    with tarfile.open(FIXTURE_PATH) as archive:
        members = None if start == "0.5.0" else [archive.getmember("job.toml")]
        archive.extractall(tmp_path, members, filter="data")
    if start == "0.5.0":
        scheduler = Scheduler(tmp_path, ReleasedWriter(tmp_path / "table"), seed)
    else:
        rows = draw_day(1, ROW_COUNT, 0)
        writer = create_table(start, tmp_path / "table", rows.schema, (), tmp_path, monkeypatch)
        writer.append_rows(rows)
        (scheduler := Scheduler(tmp_path, writer, seed)).run_job()
    scheduler.run_commands()
