"""A host that cannot write the output, or has another directory there, is left out."""

import errno
import os
import shutil
import subprocess

import pytest

from shardembed.cluster.agent.output_checks import OutputChecks, attribute_full_output
from shardembed.cluster.common.failures import classify_error
from shardembed.export.publishing.attempts import create_owner
from shardembed.export.publishing.writer import register_attempt, translate_write_errors
from shardembed.export_format.index import ExportError
from tests.cluster.test_host_exclusions import SHORT_TIMEOUT, UNSHARE_COMMAND, wait_for_exclusion
from tests.support.scripted_s3 import BucketHandler, start_scripted_s3

PROBE_BYTES = 100


def fail_attempt(directory, generation_number):
    owner = create_owner("job", generation_number)
    with (
        pytest.raises(ExportError),
        register_attempt(str(directory), str(generation_number), owner),
    ):
        raise ExportError("a part does not exist")


def test_check_fails_if_the_output_directory_is_missing(tmp_path):
    checks = OutputChecks(str(tmp_path), PROBE_BYTES)
    for checks.failed_generation in (0, 3):
        checks.check_access()
    assert not os.listdir(tmp_path)
    with pytest.raises(OSError, match="missing or read-only"):
        OutputChecks(str(tmp_path / "unmounted"), PROBE_BYTES).check_access()


def test_check_fails_after_a_failed_export_until_an_s3_output_can_be_written(monkeypatch):
    statuses = []

    def answer_write(handler):
        handler.rfile.read(int(handler.headers.get("Content-Length", 0)))
        statuses.append(200 if is_writable else 403)
        handler.send_response(statuses[-1])
        handler.end_headers()

    monkeypatch.setattr(BucketHandler, "do_PUT", answer_write, raising=False)
    with start_scripted_s3():
        checks, is_writable = OutputChecks("s3://bucket/model", PROBE_BYTES), False
        checks.check_access()
        for checks.failed_generation in (3, 0):  # A new coordinator knows of no failure.
            with pytest.raises(OSError):
                checks.check_access()
        is_writable = True
        checks.check_access()
        checks.check_access()
    assert statuses == [403, 403, 200]


def test_check_finds_the_failed_attempt_or_a_later_one(tmp_path):
    checks = OutputChecks(str(tmp_path), PROBE_BYTES)
    checks.failed_generation = 3
    fail_attempt(tmp_path, 2)
    with pytest.raises(OSError, match="another directory"):
        checks.check_location()
    for generation_number in (3, 4):
        fail_attempt(tmp_path, generation_number)
        checks.check_location()


@pytest.mark.parametrize("is_shared", [True, False])
def test_full_disk_below_a_bare_mount_point_does_not_end_the_job(tmp_path, is_shared):
    if is_shared:
        fail_attempt(tmp_path, 3)
    with (
        pytest.raises(ExportError, match="No space") as raised,
        attribute_full_output(str(tmp_path), 3),
        translate_write_errors(str(tmp_path)),
    ):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    failure = classify_error(raised.value, ())
    assert (failure.kind, failure.is_output_full) == ("unavailable", is_shared)


@pytest.mark.parametrize("unmounted_name", ["a", "c"], ids=["coordinator", "member"])
def test_host_without_the_mount_of_the_output_is_left_out(harness, etcd, unmounted_name):
    if not shutil.which("unshare") or subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("cannot create a mount namespace")
    harness.write_job(8, commit={"url": str(harness.directory / "commits")})
    harness.output_directory.mkdir()
    script = 'mount -t tmpfs none "$0" && exec "$@"'
    prefixes = {unmounted_name: (*UNSHARE_COMMAND, "sh", "-c", script, harness.output_directory)}
    agents = []
    for name in "abc":
        prefix = prefixes.get(name, ())
        agents.append(harness.start_agent(name, etcd, 3, *SHORT_TIMEOUT, command_prefix=prefix))
        harness.wait_for_event("coordinator_elected")
    wait_for_exclusion(harness, unmounted_name, "its --output is another directory")
    for agent in agents:
        harness.check_result(agent)
