import json
import os
import subprocess
import sys

import pytest

from shardembed.errors import InvalidJobError
from shardembed.launcher.namespaces import NAMESPACE_DIRECTORY, create_test_hosts, run_command

RECEIVER_SCRIPT = """
import socket, sys
listener = socket.create_server((sys.argv[1], 0))
print(listener.getsockname()[1], flush=True)
print(len(listener.accept()[0].makefile("rb").read()))
"""
SENDER_SCRIPT = """
import socket, sys
socket.create_connection((sys.argv[1], int(sys.argv[2]))).sendall(bytes(10**6))
"""
ORPHAN_SCRIPT = """
import os
from shardembed.launcher.namespaces import create_test_hosts
with create_test_hosts(1, None) as hosts:
    print(hosts[0].namespace, flush=True)
    os._exit(0)
"""


@pytest.fixture(scope="module")
def namespace_permission():
    try:
        with create_test_hosts(1, 1e9):
            pass
    except InvalidJobError as error:
        pytest.skip(str(error))


def read_byte_count(host, direction):
    output = run_command(["ip", "-n", host.namespace, "-j", "-s", "link", "show", "eth0"])
    return json.loads(output)[0]["stats64"][direction]["bytes"]


def test_hosts_are_connected_limited_counted_and_deleted(namespace_permission):
    with create_test_hosts(2, 1e9) as (sender, receiver):
        command = [*receiver.command_prefix, sys.executable, "-c", RECEIVER_SCRIPT]
        with subprocess.Popen([*command, receiver.address], stdout=subprocess.PIPE) as process:
            port = process.stdout.readline().strip()
            command = [*sender.command_prefix, sys.executable, "-c", SENDER_SCRIPT]
            subprocess.run([*command, receiver.address, port], check=True)
            assert int(process.stdout.read()) == 10**6
        assert read_byte_count(sender, "tx") >= 10**6
        assert read_byte_count(receiver, "rx") >= 10**6
        output = run_command(["tc", "-n", sender.namespace, "-j", "qdisc", "show", "dev", "eth0"])
        assert json.loads(output)[0]["options"]["rate"] == 1e9 / 8
    assert not list(NAMESPACE_DIRECTORY.glob(sender.namespace.removesuffix("0") + "*"))


def test_namespaces_of_a_killed_process_are_deleted_by_the_next_run(namespace_permission):
    namespace = subprocess.check_output([sys.executable, "-c", ORPHAN_SCRIPT], text=True).strip()
    with create_test_hosts(1, None):
        assert not (NAMESPACE_DIRECTORY / namespace).exists()


def test_error_without_root_names_the_option(monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: 1000)
    with (
        pytest.raises(InvalidJobError, match="root, or omit --link-bandwidth"),
        create_test_hosts(2, 1e9),
    ):
        pass
