"""A seeded scheduler runs the job of docs/nightly.md, and a model of days checks each command.

`Scheduler` has no state directory, and `max_steps` stands for the deadline, which `reference`
ignores. `OperatedScheduler` adds jobs that keep their commit, and an operator's commands on them.
"""

import random
import tarfile
from pathlib import Path

import deltalake
import numpy as np
import pyarrow as pa
import pytest

from shardembed.config.loader import load_job
from shardembed.data.dense_vectors import load_expanded_job
from shardembed.errors import InvalidJobError, QualityGateError, ShardembedError
from shardembed.export.publishing.rollback import restore_previous_export
from shardembed.reference.trainer import run_reference
from tests.support.candidates import read_index
from tests.support.jobs import format_toml_value
from tests.support.resumable_job import ResumableJob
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

    def _list_settings(self):
        return [f"data.train={format_toml_value(self._writer.source)}", "export.keep_count=99"]

    def run_job(self, *overrides):
        job = load_expanded_job(self._directory / "job.toml", [*self._list_settings(), *overrides])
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
        self._retry_day(self._rng.choice([*self._commands, *published_days]))

    def _retry_day(self, day):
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

    def _list_operations(self):
        return {
            self.run_new_night: 5,
            self.retry_night: 8,
            self.run_corrupt_night: 1,
            self.roll_back: 2,
            self.add_late_rows: 2,
            self.compact_table: 1,
        }

    def run_commands(self):
        self.run_new_night()
        operations = self._list_operations()
        for operation in self._rng.choices(list(operations), operations.values(), k=COMMAND_COUNT):
            operation()


class OperatedScheduler(Scheduler):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._jobs = {}  # By day.
        self._withdrawn_digests, self._abandoned_days = set(), set()

    def _read_digest(self):
        return read_index(self._output).model_digest

    def _load_job(self, day, run_name):
        selection = (f"data.train.filter=day = {day}", f"training.run_name={run_name}")
        settings = [*self._list_settings(), *selection, *self._commands[day]]
        return load_job(self._directory / "job.toml", settings)

    def _start_job(self, is_cold=False, has_prices=True, output=None):
        day = self._add_day(["warm_start.path=model"] * (not is_cold), has_prices)
        self._jobs[day] = ResumableJob(self._load_job(day, day), output or self._output)
        return day, self._jobs[day]

    def _resume_job(self, day, run_name):
        """Return the exit status, and whether another model is published."""
        digest = self._read_digest()
        try:
            status = self._jobs[day].resume_job(self._load_job(day, run_name), self._output)
        except ShardembedError as error:
            status = error.exit_status
        assert self._read_digest() not in self._withdrawn_digests, "a withdrawn model is published"
        return status, self._read_digest() != digest

    def _export_job(self, day):
        self._jobs[day].export_commit()
        self._lineages.append([*self._lineages[-1], day])
        if self._rng.random() < 0.5:
            self.roll_back()
        self._retry_day(day)

    def _retry_day(self, day):
        if day in self._abandoned_days:
            return None
        if day not in self._jobs:
            return super()._retry_day(day)
        status, is_changed = self._resume_job(day, day)
        assert not is_changed, "a retry replaces no model"
        expected_status = 0 if day in self._lineages[-1] else 3
        assert status == expected_status, "the status shows whether the published model has the day"

    def roll_back(self):
        digest = self._read_digest()
        super().roll_back()
        self._withdrawn_digests |= {digest} - {self._read_digest()}

    def export_stopped_night(self):
        day, job = self._start_job()
        job.commit_steps(5)
        self._export_job(day)

    def export_withheld_night(self):
        day, job = self._start_job(has_prices=False)
        job.commit_steps()
        assert self._resume_job(day, day) == (3, False), "a corrupt day is withheld"
        self._export_job(day)
        if day in self._lineages[-1]:  # The gate would accept the next corrupt day.
            self.roll_back()

    def correct_day_under_same_job_id(self):
        is_intact = self._rng.random() < 0.7
        day, job = self._start_job(has_prices=is_intact)
        job.commit_steps()
        assert self._resume_job(day, day) == ((0, True) if is_intact else (3, False))
        if is_intact:
            self._lineages.append([*self._lineages[-1], day])
            if self._rng.random() < 0.5:
                self.roll_back()
        self._writer.append_rows(draw_day(day, ROW_COUNT, 1))
        result = self._resume_job(day, f"{day}-corrected")
        assert result == (2, False), "no status describes a corrected day that was never read"

    def roll_back_during_cold_start(self):
        day, job = self._start_job(is_cold=True)
        commands = [self.run_new_night, self.roll_back]
        commands.insert(self._rng.choice([0, 1, 1, 2]), job.commit_steps)
        for command in commands:
            command()
        assert self._resume_job(day, day) == (0, True), "a cold start replaces earlier exports"
        self._lineages.append([day])

    def resume_with_corrected_output(self):
        day, job = self._start_job(output=self._directory / "mistyped")
        job.commit_steps(15)  # With fewer than half of its steps, it is withheld anyway.
        self.run_new_night()
        assert self._resume_job(day, day) == (3, False), "no later night is replaced"
        self._abandoned_days.add(day)  # After a rollback of that night, a retry may publish it.

    def _list_operations(self):
        return super()._list_operations() | {
            self.export_stopped_night: 3,
            self.export_withheld_night: 3,
            self.correct_day_under_same_job_id: 3,
            self.roll_back_during_cold_start: 2,
            self.resume_with_corrected_output: 1,
        }


def create_scheduler(scheduler_type, directory, monkeypatch, start, seed):
    """The first model has trained on the whole table, which is not partitioned."""
    with tarfile.open(FIXTURE_PATH) as archive:
        members = None if start == "0.5.0" else [archive.getmember("job.toml")]
        archive.extractall(directory, members, filter="data")
    if start == "0.5.0":
        return scheduler_type(directory, ReleasedWriter(directory / "table"), seed)
    rows = draw_day(1, ROW_COUNT, 0)
    writer = create_table(start, directory / "table", rows.schema, (), directory, monkeypatch)
    writer.append_rows(rows)
    (scheduler := scheduler_type(directory, writer, seed)).run_job()
    return scheduler


@pytest.mark.parametrize(("start", "seed"), [("0.5.0", 0), ("delta", 1), ("iceberg", 2)])
def test_nights_need_no_operator(tmp_path, monkeypatch, start, seed):
    create_scheduler(Scheduler, tmp_path, monkeypatch, start, seed).run_commands()


@pytest.mark.parametrize(("start", "seed"), [("delta", 3), ("iceberg", 4)])
def test_retries_respect_the_commands_of_an_operator(tmp_path, monkeypatch, start, seed):
    create_scheduler(OperatedScheduler, tmp_path, monkeypatch, start, seed).run_commands()
