"""A real etcd cluster on loopback."""

import contextlib
import os
import secrets
import signal
import socket
import subprocess

import httpx

from shardembed.metadata.etcd import EtcdStore

START_TIMEOUT_SECONDS = 60


def reserve_addresses(count):
    """Return unused addresses on a random loopback IP, on which no other test binds a port."""
    host = "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((host, 0))) for _ in range(count)]
        return [f"{host}:{listener.getsockname()[1]}" for listener in listeners]


class EtcdCluster:
    def __init__(self, directory, member_count):
        self.directory = directory
        addresses = reserve_addresses(2 * member_count)
        self.urls = [f"http://{address}" for address in addresses[:member_count]]
        self.peer_urls = [f"http://{address}" for address in addresses[member_count:]]
        self.processes = {}

    def start_member(self, index, options=()):
        """Start a member, or restart it on its data directory."""
        members = ",".join(f"member{i}={url}" for i, url in enumerate(self.peer_urls))
        arguments = [
            "etcd",
            f"--name=member{index}",
            f"--data-dir={self.directory}/member{index}",
            f"--listen-client-urls={self.urls[index]}",
            f"--advertise-client-urls={self.urls[index]}",
            f"--listen-peer-urls={self.peer_urls[index]}",
            f"--initial-advertise-peer-urls={self.peer_urls[index]}",
            f"--initial-cluster={members}",
            "--bcrypt-cost=4",
            *options,
        ]
        self.directory.mkdir(parents=True, exist_ok=True)
        with open(self.directory / f"member{index}.log", "ab") as log:
            self.processes[index] = subprocess.Popen(arguments, stdout=log, stderr=log)

    def kill_member(self, index):
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def pause_member(self, index):
        self.processes[index].send_signal(signal.SIGSTOP)
        # On a busy machine, its threads answer requests until one of them has taken the signal.
        os.waitid(os.P_PID, self.processes[index].pid, os.WSTOPPED | os.WNOWAIT)

    def resume_member(self, index):
        self.processes[index].send_signal(signal.SIGCONT)

    def post_request(self, path, body, index=0):
        response = httpx.post(f"{self.urls[index]}/v3/{path}", json=body, trust_env=False)
        return response.raise_for_status().json()

    def get_leader_index(self):
        self.wait_until_available()
        for index in self.processes:
            status = self.post_request("maintenance/status", {}, index)
            if status["leader"] == status["header"]["member_id"]:
                return index
        raise AssertionError("etcd has no leader")

    def wait_until_available(self):
        with contextlib.closing(EtcdStore(self.urls, timeout=START_TIMEOUT_SECONDS)) as store:
            store.get("any")

    def close(self):
        for index in list(self.processes):
            self.kill_member(index)


@contextlib.contextmanager
def start_etcd(directory, member_count=1, options=()):
    with contextlib.closing(EtcdCluster(directory, member_count)) as cluster:
        for index in range(member_count):
            cluster.start_member(index, options)
        cluster.wait_until_available()
        yield cluster
