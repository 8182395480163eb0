"""A relay forwards its complete sums while a late host's vectors are missing."""

import functools
import os
from pathlib import Path

import pytest
from msgspec.structs import replace

from shardembed import faults
from shardembed.exchange import relay_parts
from tests.support.clusters import wait_until
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.jobs import create_job

DIRECTORY_VARIABLE = "SHARDEMBED_TEST_PART_DIRECTORY"
HOST_COUNT, LATE_HOST = 9, 4
# The other relays to which the late host sends: those of its row, and those of its column.
DEPENDENT_RELAYS = {"replies": (3, 5), "gradients": (1, 7)}
worker_state = {}


def wait_for_parts(point, **context):
    """The late host sends nothing in the first step until each dependent relay sends a part."""
    if point == "worker.engine":
        context["returns_every_task"][0] = True
        worker_state["host"] = context["returns_every_task"].base["host_index"].item()
    elif point == "worker.task" and worker_state:
        directory, task = Path(os.environ[DIRECTORY_VARIABLE]), context["task"]
        if task.startswith("send_complete_"):
            (directory / f"{task.removeprefix('send_complete_')}-{worker_state['host']}").touch()
        name = task.removeprefix("send_")
        if worker_state["host"] == LATE_HOST and (directory / f"late-{name}").exists():
            paths = [directory / f"{name}-{host}" for host in DEPENDENT_RELAYS[name]]
            wait_until(lambda: all(map(Path.exists, paths)), f"parts of the {name}")


@pytest.mark.parametrize(("scheme", "early_replies"), [("dedup", False), ("pooled", True)])
def test_relays_do_not_wait_for_a_late_host(tmp_path, monkeypatch, scheme, early_replies):
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": 300, "embedding_dim": 128}],
        sample_counts=[4 * 72],
        eval_sample_count=9,
        max_bag_length=3,
        training={"batch_size": 72, "micro_batch_size": 4},
        plan={"early_replies": early_replies},
    )
    faults.load_environment_handlers()  # It is cached, so only the workers get the handler.
    monkeypatch.setenv(faults.FAULT_HANDLER_VARIABLE, f"{__name__}:wait_for_parts")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    (directory := tmp_path / "parts").mkdir()
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(directory))
    with ThreadCluster(job, [1] * HOST_COUNT) as cluster:
        expected, options = train_reference(job), {"scheme": scheme, "route": "grid"}
        create_plan = functools.partial(build_plan, cluster.layouts, HOST_COUNT, 9, 1, options)
        assert cluster.train(create_plan(control_route="grid")) == expected
        assert not list(directory.iterdir()), "small messages must not be divided"
        whole_message_bytes = cluster.sent_bytes
        monkeypatch.setattr(relay_parts, "MIN_PART_BYTES", 1)
        # With early replies, the first step has no others.
        for name in ["gradients"] if early_replies else DEPENDENT_RELAYS:
            (directory / f"late-{name}").touch()
        plan = create_plan(control_route="grid")
        assert cluster.train(plan) == expected
        assert cluster.sent_bytes < 1.02 * whole_message_bytes, "no sum may be sent twice"
        assert cluster.train(replace(plan, round_count=2)) == expected
