"""Jobs, reruns, `export` and `rollback` on one output, interleaved at each storage operation.

The expected history is a plain list that the test updates whenever `model.json` changes.
"""

import errno
import functools
import json
import os
import random
import threading
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.job import WarmStartConfig
from shardembed.config.progress import TrainingProgress
from shardembed.export.lineage.publication_decision import Candidate, publish_candidate
from shardembed.export.lineage.run import read_published_index, record_output, record_warm_start
from shardembed.export.publishing import attempts, publication, writer
from shardembed.export.publishing.rollback import describe_history, restore_previous_export
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import ExportError
from shardembed.export_format.inspection import verify_export
from shardembed.export_format.provenance import Provenance
from shardembed.filesystems.s3 import upload as s3_upload
from shardembed.telemetry.summary import Summary
from tests.support.exports import draw_model_values, write_host_parts
from tests.support.jobs import create_job
from tests.support.s3 import start_s3

TABLES = [{"name": "item", "num_embeddings": 2, "embedding_dim": 4}]
READS = ("read_file", "has_file", "list_files", "list_write_times")
WRITES = ("write_file", "rename", "delete")
FAULT_PROBABILITY = 0.012
# A fault of the request that replaces `model.json` matters most.
SWAP_FAULT_PROBABILITY = 0.3


class Killed(BaseException):
    pass


class InlineExecutor:
    """Keeps the writes of an actor in its own thread."""

    def __init__(self, thread_count):
        pass

    def __enter__(self):
        return self

    def __exit__(self, *arguments):
        pass

    def submit(self, function, *arguments):
        future = Future()
        future.set_result(function(*arguments))
        return future


class Night(NamedTuple):
    number: int  # In the order of the jobs' starts.
    values: object
    provenance: Provenance
    ancestors: list  # Digests, the warm start first.
    digest: str


class Actor(threading.Thread):
    """One process. It runs only between two calls of `World.run_operation`."""

    def __init__(self, world, kind, function, night=None):
        super().__init__(daemon=True)
        self.world, self.kind, self.function, self.night = world, kind, function, night
        self.semaphore = threading.Semaphore(0)
        self.process_id = len(world.actors)
        self.is_running, self.is_killed, self.has_fault, self.is_expired = True, False, False, False
        self.origin = self  # Of a delayed request, the actor that sent it.
        self.change_count, self.result, self.error = 0, None, None
        self.target, self.first_content, self.operation_count = None, None, 0
        world.actors.append(self)
        self.start()

    def run(self):
        self.semaphore.acquire()
        try:
            self.result = self.function(self)
        except BaseException as error:
            self.error = error
        self.is_running = False
        self.world.semaphore.release()


class World:
    def __init__(self, url, job, seed):
        self.url, self.job, self.rng = url, job, random.Random(seed)
        self.directory, self.semaphore = ExportDirectory(url), threading.Semaphore(0)
        self.actors, self.nights, self.has_faults, self.has_written = [], {}, True, False
        self.content, self.published, self.history, self.withdrawn = None, None, [], set()
        self.published_id, self.file_names, self.job_results = None, {}, set()

    def run_operation(self, name, operation, *arguments):
        actor = threading.current_thread()
        if not isinstance(actor, Actor):
            return operation(*arguments)
        if not actor.is_killed:
            self.semaphore.release()
            actor.semaphore.acquire()
        is_swap = name == "put_object_if" and arguments[1].endswith("model.json")
        is_swap |= name == "rename" and arguments[2] == "model.json"
        fault = None
        if self.has_faults and self.rng.random() < (
            SWAP_FAULT_PROBABILITY if is_swap else FAULT_PROBABILITY
        ):
            faults = ["kill", "error", "lost reply", "timeout of the attempt"]
            fault = self.rng.choice(
                faults + ["delay", "retry"] * 3 * (is_swap and name != "rename")
            )
            actor.has_fault = True
        actor.is_killed |= fault == "kill"
        actor.is_expired |= fault == "timeout of the attempt"
        if actor.is_killed:
            raise Killed
        if fault == "delay":
            Actor(self, "request", lambda _: self.apply(name, operation, arguments)).origin = actor
        elif fault != "error":
            result = self.apply(name, operation, arguments)
            if fault == "retry":
                return self.run_operation(name, operation, *arguments)
            if fault != "lost reply":
                return result
        raise OSError(errno.EIO, f"injected: {fault}")

    def apply(self, name, operation, arguments):
        self.has_written |= name not in READS
        return operation(*arguments)

    def is_process_alive(self, process_id):
        actor = self.actors[process_id]
        return actor.is_running and not (actor.is_killed or actor.is_expired)

    def start_night(self):
        number = len(self.nights)
        values = draw_model_values(self.job, np.random.default_rng(number))
        is_warm = self.published and self.rng.random() < 0.7
        ancestors = [self.published, *self.nights[self.published].ancestors] if is_warm else []
        if is_warm:
            job = replace(self.job, warm_start=WarmStartConfig(path=self.url))
            values = values._replace(job=job)
        published, key = read_published_index(self.url), f"night {number}"
        output = record_output(self.url, published)
        provenance = Provenance(key, None, float(number), (), key, key, None, "completed", output)
        if is_warm:
            provenance = record_warm_start(values.job, provenance, published)
        night = Night(number, values, provenance, ancestors, values.get_digest())
        self.nights[night.digest] = night
        return Actor(self, "job", self.run_job, night)

    def export_night(self, actor, stop_reason, precondition=None):
        values, attempt_id = actor.night.values, writer.create_attempt_id()
        owner = attempts.create_owner()._replace(process_id=actor.process_id)
        summary = Summary(model_digest=actor.night.digest, stop_reason=stop_reason)
        with writer.register_attempt(self.url, attempt_id, owner):
            parts = write_host_parts(self.url, values, np.random.default_rng(0), 1, attempt_id)
            model = (values.job, values.layouts, values.dense_layout, parts, summary)
            arguments = (TrainingProgress(), actor.night.provenance, precondition)
            writer.publish_export(self.url, *model, *arguments)

    def run_job(self, actor):
        night = actor.night
        summary = Summary(model_digest=night.digest, stop_reason="completed")
        model = (night.values.job, night.values.dense_layout, night.provenance, summary)
        return publish_candidate(
            Candidate(*model, None, None, 1),
            self.url,
            lambda url, _, precondition: self.export_night(actor, "completed", precondition),
        ).is_publishable

    def run_export(self, actor):
        self.export_night(actor, "exported_commit")
        return True

    def run_rollback(self, actor):
        return bool(restore_previous_export(self.url, actor.target))

    def start_actor(self):
        choice, nights = self.rng.random(), list(self.nights.values())[-4:]
        if choice < 0.45 or not self.history:
            self.start_night()
        elif choice < 0.65:
            Actor(self, "job", self.run_job, self.rng.choice(nights))
        elif choice < 0.75:
            Actor(self, "export", self.run_export, self.rng.choice(nights))
        else:
            target = self.rng.choice(self.history)[0] if choice > 0.92 else None
            Actor(self, "rollback", self.run_rollback).target = target

    def list_kept(self):
        """Return the published export, and those before it that are not withdrawn."""
        older = self.history[self.history.index((self.published_id, self.published)) :]
        return [(key, digest) for key, digest in older if digest not in self.withdrawn]

    def check_job(self, night):
        assert night.digest not in self.withdrawn
        if self.published in (None, night.digest):
            return
        published = self.nights[self.published]
        assert night.digest not in self.job_results, "a rerun replaced a later model"
        assert night.digest not in published.ancestors
        assert not night.ancestors or published.number < night.number
        for digest in night.ancestors:
            if digest in (published.digest, *published.ancestors):
                break
            assert digest not in self.withdrawn

    def record_change(self, actor, export_id, digest):
        actor.change_count += 1
        kept = self.list_kept() if self.history else []
        if actor.kind == "rollback":
            assert actor.first_content == self.content, "the rollback undid a change unseen"
            assert export_id == (actor.target or kept[1][0])
            position = self.history.index((export_id, digest))
            self.withdrawn |= {later for _, later in self.history[:position]}
        else:
            assert digest == actor.night.digest
            if actor.kind == "job":
                self.check_job(actor.night)
                self.job_results.add(digest)
            kept = kept[1:] if digest == self.published else kept
            self.history = [(export_id, digest), *kept][: self.job.export.keep_count]
        self.withdrawn.discard(digest)
        self.published_id, self.published = export_id, digest

    def check_output(self, actor):
        if (content := self.directory.read_file_if_exists("model.json")) != self.content:
            index = json.loads(content)
            self.record_change(actor.origin, index["export_id"], index["summary"]["model_digest"])
            files = [part[key] for part in index["parts"] for key in ("weight_file", "state_file")]
            names = {file["name"] for file in (*files, index["dense_file"]) if file}
            self.content, self.file_names[index["export_id"]] = content, names
        names = self.directory.list_files().keys()
        for export_id, _ in self.history:
            assert self.file_names[export_id] <= names

    def check_history(self):
        expected = {key: "withdrawn" for key, _ in self.history}
        expected |= {key: "kept" for key, _ in self.list_kept()} | {self.published_id: "published"}
        assert {each["export_id"]: each["state"] for each in describe_history(self.url)} == expected
        assert verify_export(self.url)["model_digest"] == self.published

    def run_actors(self):
        actor = None
        while running := [each for each in self.actors if each.is_running]:
            if actor not in running or self.rng.random() < 0.15:
                actor = self.rng.choice(running)
            self.step_actor(actor)

    def step_actor(self, actor):
        if actor.operation_count == 1:
            actor.first_content = self.content  # Its first operation reads `model.json`.
        actor.operation_count += 1
        actor.semaphore.release()
        self.semaphore.acquire()
        if self.has_written:
            self.has_written = False
            self.check_output(actor)


def check_outcome(actor):
    assert actor.change_count <= 1
    if actor.error is None:
        assert actor.kind == "request" or actor.change_count == actor.result
    elif not isinstance(actor.error, ExportError | Killed):
        raise actor.error
    elif actor.kind == "rollback":
        is_unknown = isinstance(actor.error, Killed) or "It is unknown" in str(actor.error)
        assert is_unknown or not actor.change_count
    else:
        assert actor.has_fault, f"a live attempt failed: {actor.error}"


@pytest.fixture(scope="module")
def bucket_url(tmp_path_factory):
    with start_s3(tmp_path_factory.mktemp("s3")) as url:
        yield url


def run_world(url, tmp_path, monkeypatch, seed, round_count):
    job = create_job(tmp_path, tables=TABLES, export={"keep_count": 1 + (seed + 2) % 3})
    world = World(url, job, seed)
    for owner, name in (
        *((ExportDirectory, name) for name in READS + WRITES),
        (s3_upload, "put_object_if"),
    ):
        wrapped = functools.partial(world.run_operation, name, getattr(owner, name))
        monkeypatch.setattr(owner, name, lambda *arguments, wrapped=wrapped: wrapped(*arguments))
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    monkeypatch.setattr(writer, "ThreadPoolExecutor", InlineExecutor)
    monkeypatch.setattr("shardembed.export_format.directory.ThreadPoolExecutor", InlineExecutor)
    monkeypatch.setattr(publication, "MAX_CONFLICT_DELAY_SECONDS", 0)
    monkeypatch.setattr(attempts.psutil, "pid_exists", world.is_process_alive)
    for _ in range(round_count):
        for _ in range(3):
            world.start_actor()
        world.run_actors()
        if world.history:
            world.check_history()
    world.has_faults = False
    for _ in range(2):
        world.start_night()
        world.run_actors()
    for actor in world.actors:
        check_outcome(actor)
    stored_ids = {name.split("-")[1] for name in world.directory.list_files() if "tensors" in name}
    assert stored_ids == {export_id for export_id, _ in world.history}
    return world


@pytest.mark.parametrize("seed", range(6))
def test_interleaved_commands_on_a_directory(tmp_path, monkeypatch, seed):
    world = run_world(str(tmp_path / "model"), tmp_path, monkeypatch, seed, 40)
    jobs = [actor for actor in world.actors if actor.kind == "job"]
    assert {actor.result for actor in jobs} == {True, False, None}


@pytest.mark.parametrize("seed", range(3))
def test_interleaved_commands_on_s3(tmp_path, monkeypatch, bucket_url, seed):
    run_world(f"{bucket_url}/model-{seed}", tmp_path, monkeypatch, seed, 12)
