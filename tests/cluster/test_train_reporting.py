"""What `train` tells its user does not depend on the size of a message or on the log's disk."""

import os
import signal
import socket

import httpx

from tests.support.clusters import wait_until

FAILING_MODEL = """
def build_model(spec):
    raise ValueError("unknown keys: " + "key " * 500_000)
"""


def redirect_to_full_disk(descriptor):
    return ("sh", "-c", f'exec "$@" {descriptor}>/dev/full', "sh")


def test_error_that_exceeds_a_socket_buffer_is_reported(harness):
    harness.write_job(4, model={"factory": "failing_model:build_model"})
    harness.job_path.with_name("failing_model.py").write_text(FAILING_MODEL)
    assert "unknown keys" in harness.start_train(1).wait_for_exit(2).stderr


def test_log_on_a_full_disk_does_not_end_the_job(harness):
    harness.write_job(4)
    arguments = ("train", harness.job_path, "--state-dir", harness.state_directory, "--hosts", 1)
    arguments += ("--workers-per-host", 1, "--output", harness.output_directory)
    harness.check_result(harness.start_command(*arguments, command_prefix=redirect_to_full_disk(2)))
    command = harness.start_command(*arguments, command_prefix=redirect_to_full_disk(1))
    assert "Cannot print the summary" in command.wait_for_exit(75).stderr
    assert "Traceback" not in command.stderr


def test_train_is_unhealthy_while_its_agents_are_suspended(harness):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    harness.write_job()
    harness.add_step_barrier(6)
    command = harness.start_train(1, "--metrics-address", address, "--host-timeout", 8)
    harness.wait_for_fault("barrier")
    pid = harness.get_agent_pid("host-0")
    with httpx.Client(base_url=f"http://{address}", trust_env=False, timeout=60) as client:
        wait_until(lambda: client.get("/healthz").status_code == 200, "a healthy job")
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: client.get("/healthz").status_code == 503, "an unhealthy job")
        os.kill(pid, signal.SIGCONT)
        wait_until(lambda: client.get("/healthz").status_code == 200, "a healthy job")
    harness.faults.release("barrier")
    harness.check_result(command)
