"""The addresses at which a leaving host looks for other agents, without etcd or a coordinator."""

import contextlib
import random
from collections.abc import Iterable
from pathlib import Path

import msgspec

from shardembed.checkpoint.directory import open_private_file
from shardembed.system.durability import fsync_directory, fsync_file

PEER_FILE_NAME = "peers.json"
MAX_SHARED_ADDRESS_COUNT = 16


def sample_addresses(addresses: Iterable[str]) -> list[str]:
    candidates = list(addresses)
    return random.sample(candidates, min(len(candidates), MAX_SHARED_ADDRESS_COUNT))


class PeerAddresses:
    """They outlive the agent, which may restart during an outage of etcd. Thread-safe."""

    def __init__(self, directory: Path, own_address: str) -> None:
        self._path, self._own_address = directory / PEER_FILE_NAME, own_address
        self._stored: frozenset[str] = frozenset()
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._stored = msgspec.json.decode(self._path.read_bytes(), type=frozenset[str])
        self._addresses = set(self._stored)
        self._call_times: dict[str, float] = {}  # Of the agents that were unknown when they called.

    def list_addresses(self) -> list[str]:
        return sorted(self._addresses - {self._own_address})

    def add_addresses(self, addresses: Iterable[str]) -> bool:
        """Return whether one of them was unknown."""
        new_addresses = set(addresses) - self._addresses - {self._own_address}
        self._addresses |= new_addresses
        return bool(new_addresses)

    def record_call(self, address: str, now: float) -> None:
        if self.add_addresses([address]) or address in self._call_times:
            self._call_times[address] = now

    def list_callers(self, min_time: float) -> list[str]:
        """Return addresses that other agents may lack too, such as those of restarted agents."""
        return [address for address, time in self._call_times.copy().items() if time > min_time]

    def retain_addresses(self, addresses: Iterable[str], min_call_time: float) -> None:
        """Forget the others. Each address of a deleted machine costs a poll its timeout."""
        callers = self.list_callers(min_call_time)
        self._call_times = {address: self._call_times[address] for address in callers}
        self._addresses = {*addresses, *callers}

    def store_addresses(self) -> None:
        """The next call repeats a write that has failed."""
        if (addresses := frozenset(self._addresses)) != self._stored:
            temporary_path = self._path.with_suffix(".tmp")
            with contextlib.suppress(OSError):
                with open(temporary_path, "wb", opener=open_private_file) as file:
                    file.write(msgspec.json.encode(sorted(addresses)))
                    fsync_file(file)
                temporary_path.replace(self._path)
                fsync_directory(self._path.parent)
                self._stored = addresses
