"""Test hosts on one machine: network namespaces on one bridge, with rate-limited links.

The bridge has its own namespace, so the machine's interfaces and routes are not modified and the
hosts can reach only each other.
"""

import contextlib
import dataclasses
import ipaddress
import os
import re
import secrets
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path

import psutil

from shardembed.errors import InvalidJobError

NAMESPACE_DIRECTORY = Path("/run/netns")
NAMESPACE_PATTERN = re.compile(r"shardembed-(?P<pid>\d+)-[0-9a-f]{6}-(\d+|bridge)")
NETWORK = ipaddress.ip_network("10.201.0.0/22")
# A Linux bridge has at most 1,023 ports, and NETWORK has 1,022 addresses.
MAX_HOST_COUNT = 1022
INTERFACE = "eth0"
MTU = 9000
# A burst larger than one 64 KiB GSO packet avoids segmentation in software. With a long queue,
# several senders to one host cause delay instead of packet loss.
TOKEN_BUCKET_OPTIONS = "burst 512kb limit 64mb"


@dataclasses.dataclass(frozen=True)
class TestHost:
    __test__ = False  # pytest does not collect this class.

    # The IP address of INTERFACE.
    address: str
    # A command that follows these arguments runs on the host, with the same process ID.
    command_prefix: list[str]
    namespace: str


def run_command(arguments: list[str], input_text: str = "") -> str:
    try:
        return subprocess.run(
            arguments, input=input_text, capture_output=True, text=True, check=True
        ).stdout
    except (OSError, subprocess.CalledProcessError) as error:
        reason = getattr(error, "stderr", str(error)).strip()
        raise InvalidJobError(
            f"`{' '.join(arguments)}` failed: {reason}. Network namespaces with rate-limited "
            "links need iproute2 and the capabilities CAP_NET_ADMIN and CAP_SYS_ADMIN"
        ) from error


def run_batch(program: str, namespace: str, commands: Iterable[str]) -> None:
    run_command([program, "-n", namespace, "-batch", "-"], "\n".join(commands) + "\n")


def delete_namespaces(namespaces: Iterable[str]) -> None:
    for namespace in namespaces:
        # Another process may be deleting the same orphaned namespace.
        subprocess.run(["ip", "netns", "delete", namespace], capture_output=True, check=False)


def list_orphaned_namespaces() -> list[str]:
    """Return the namespaces of this module whose creating process was killed."""
    matches = (NAMESPACE_PATTERN.fullmatch(path.name) for path in NAMESPACE_DIRECTORY.glob("*"))
    return [match[0] for match in matches if match and not psutil.pid_exists(int(match["pid"]))]


def get_link_address(host: TestHost) -> str:
    return "02:00:" + ipaddress.ip_address(host.address).packed.hex(":")


def connect_hosts(hosts: list[TestHost], bridge_namespace: str, bandwidth: float | None) -> None:
    bridge_commands = [f"link add bridge0 mtu {MTU} up type bridge"]
    for index, host in enumerate(hosts):
        bridge_commands += [
            f"link add port{index} mtu {MTU} type veth peer name {INTERFACE} mtu {MTU} "
            f"address {get_link_address(host)} netns {host.namespace}",
            f"link set port{index} addrgenmode none",
            f"link set port{index} master bridge0 up",
        ]
    run_batch("ip", bridge_namespace, bridge_commands)
    for host in hosts:
        host_commands = [
            f"address add {host.address}/{NETWORK.prefixlen} dev {INTERFACE}",
            f"link set {INTERFACE} addrgenmode none",
            f"link set {INTERFACE} up",
            "link set lo up",
        ]
        # All namespaces share one ARP table of 1,024 dynamic entries, which 33 hosts would fill.
        host_commands += [
            f"neighbor add {peer.address} lladdr {get_link_address(peer)} dev {INTERFACE}"
            for peer in hosts
            if peer is not host
        ]
        run_batch("ip", host.namespace, host_commands)
    if bandwidth is not None:
        discipline = f"root tbf rate {round(bandwidth)}bit {TOKEN_BUCKET_OPTIONS}"
        for host in hosts:
            run_batch("tc", host.namespace, [f"qdisc add dev {INTERFACE} {discipline}"])
        port_commands = [f"qdisc add dev port{index} {discipline}" for index in range(len(hosts))]
        run_batch("tc", bridge_namespace, port_commands)


@contextlib.contextmanager
def create_test_hosts(host_count: int, bandwidth: float | None) -> Iterator[list[TestHost]]:
    """Limit each direction of each host's link to `bandwidth` bits per second, unless it is None.

    Traffic inside a host uses its loopback interface, which has no limit.
    """
    if not 1 <= host_count <= MAX_HOST_COUNT:
        raise InvalidJobError(f"host_count is {host_count}; it must be 1 to {MAX_HOST_COUNT}")
    if os.geteuid() != 0:
        raise InvalidJobError(
            "a limited link bandwidth needs network namespaces, which only root can create: "
            "run as root, or omit --link-bandwidth"
        )
    delete_namespaces(list_orphaned_namespaces())
    prefix = f"shardembed-{os.getpid()}-{secrets.token_hex(3)}-"
    bridge_namespace = f"{prefix}bridge"
    hosts = [
        TestHost(str(NETWORK[index + 1]), ["ip", "netns", "exec", namespace], namespace)
        for index, namespace in enumerate(f"{prefix}{index}" for index in range(host_count))
    ]
    with contextlib.ExitStack() as stack:
        for namespace in (bridge_namespace, *(host.namespace for host in hosts)):
            run_command(["ip", "netns", "add", namespace])
            stack.callback(delete_namespaces, [namespace])
        connect_hosts(hosts, bridge_namespace, bandwidth)
        yield hosts
