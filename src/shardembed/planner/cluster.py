"""The description of the hardware that a plan is made for."""

import re

from msgspec import Struct

from shardembed.errors import InvalidJobError

MAX_HOST_COUNT = 2**13
PREFIX_EXPONENTS = {"": 0, "k": 1, "m": 2, "g": 3, "t": 4}
QUANTITY_PATTERN = re.compile(r"(\d+\.?\d*|\.\d+)\s*(?:([kmgt])(i?))?([a-z/]*)")


class HostDescription(Struct, frozen=True):
    worker_count: int
    memory_bytes: int = 2**36
    # The space that the job may use in the state directory. None means unlimited.
    disk_bytes: int | None = None
    # Relative to the core on which the defaults of KernelConstants were measured.
    cpu_speed: float = 1.0


class LinkDescription(Struct, frozen=True):
    # Of one host, in each direction.
    bytes_per_second: float = 1.25e9
    # The duration of an all-to-all of empty messages is latency + message_seconds * peer count.
    latency_seconds: float = 200e-6
    message_seconds: float = 20e-6


class KernelConstants(Struct, frozen=True):
    """Seconds on one core of a busy host. Costs per row or vector are for 128 columns."""

    # The part of a cost per row or vector that does not shrink with its width.
    width_independent_fraction: float = 0.2
    read_seconds: float = 80e-9  # Add a row of a shard to a sum.
    add_seconds: float = 65e-9  # Decode a reply or a gradient and add it to a sum.
    encode_seconds: float = 65e-9
    update_seconds: float = 220e-9
    requester_index_seconds: float = 50e-9  # Per lookup.
    owner_index_seconds: float = 50e-9  # Per requested row.
    relocation_seconds: float = 280e-9  # Per request for a row of a relocated table.
    input_seconds: float = 55e-9  # Decode and forward one ID.
    model_vector_seconds: float = 140e-9  # Per vector that the dense model receives.
    model_parameter_seconds: float = 60e-12  # Per dense parameter and sample.
    micro_batch_seconds: float = 150e-6
    pytorch_slowdown: float = 3.0  # Of the three above, for a model without compiled kernels.
    socket_byte_seconds: float = 0.29e-9  # Per byte sent or received.
    round_seconds: float = 600e-6  # In the step driver.
    step_seconds: float = 1e-3  # In the step driver.


class ClusterDescription(Struct, frozen=True):
    hosts: tuple[HostDescription, ...]
    link: LinkDescription = LinkDescription()
    kernels: KernelConstants = KernelConstants()

    @property
    def host_count(self) -> int:
        return len(self.hosts)


def parse_quantity(text: str, units: dict[str, float], expectation: str) -> float:
    match = QUANTITY_PATTERN.fullmatch(text.strip().lower())
    if match is None or match[4] not in units or float(match[1]) == 0:
        raise InvalidJobError(f"Expected {expectation}, got {text!r}.")
    base = 1024 if match[3] else 1000
    return float(match[1]) * base ** PREFIX_EXPONENTS[match[2] or ""] * units[match[4]]


def parse_bandwidth(text: str) -> float:
    """Return the bytes per second of a rate such as "5gbit"."""
    units = {"bit": 1 / 8, "bit/s": 1 / 8}
    return parse_quantity(text, units, "a positive bandwidth such as 500mbit or 5gbit")


def parse_byte_count(text: str) -> int:
    """Return the bytes of a size such as "64GiB" or "500MB"."""
    return int(parse_quantity(text, {"": 1, "b": 1}, "a positive size such as 500MB or 64GiB"))


def format_byte_count(byte_count: float) -> str:
    for unit in ("B", "KiB", "MiB", "GiB"):
        if abs(byte_count) < 1024:
            return f"{byte_count:.{0 if unit == 'B' else 1}f} {unit}"
        byte_count /= 1024
    return f"{byte_count:.2f} TiB"
