"""The description of the hardware that a plan is made for."""

import re
from typing import NamedTuple

from msgspec import Struct

from shardembed.errors import InvalidJobError

MAX_HOST_COUNT = 2**13
# The agent, the libraries, and the pages that all workers share with the process they fork from;
# and each worker's own pages. Both are fitted to measured runs: see journal/design/cost-model.md.
HOST_BYTES = 695 * 2**20
WORKER_BYTES = 16 * 2**20
# The row widths at which kernels are timed.
REFERENCE_WIDTH = 128
NARROW_WIDTH = 32
PREFIX_EXPONENTS = {"": 0, "k": 1, "m": 2, "g": 3, "t": 4}
QUANTITY_PATTERN = re.compile(r"(\d+\.?\d*|\.\d+)\s*(?:([kmgt])(i?))?([a-z/]*)")


class RowTimes(NamedTuple):
    """Seconds per row or vector of one width."""

    read_seconds: float  # Add a random row to a sum.
    copy_seconds: float  # Write a random row to a message, without packing.
    encode_seconds: float  # The same, with packing.
    decode_seconds: float  # Write a packed vector to the model input.
    update_seconds: float  # Apply a packed gradient to a random row.


class KernelTimes(Struct, frozen=True):
    """Of one worker while all workers of its host are busy. `calibration.kernels` measures them.

    The defaults are those of an AMD EPYC (family 26), with row-wise Adagrad.
    """

    wide: RowTimes = RowTimes(40e-9, 60e-9, 72e-9, 38e-9, 115e-9)  # Of REFERENCE_WIDTH columns.
    narrow: RowTimes = RowTimes(24e-9, 30e-9, 52e-9, 27e-9, 83e-9)  # Of NARROW_WIDTH columns.
    # One iteration of a Python loop. Indexing and decoding scale with it.
    operation_seconds: float = 75e-9
    # The dense model's passes over one micro-batch. None selects an estimate from its size.
    model_seconds: float | None = None


class HostDescription(Struct, frozen=True):
    worker_count: int
    memory_bytes: int = 2**36
    # The space that the job may use in the state directory. None means unlimited.
    disk_bytes: int | None = None
    # The cores that the workers and the agent share. None means one per worker.
    core_count: float | None = None
    # None selects the median of the other hosts, or the defaults.
    kernel_times: KernelTimes | None = None
    # The speed of its cores in the running job, relative to the measurement of `kernel_times`.
    speed_factor: float = 1.0
    # The rate of its link in the running job, relative to `LinkDescription.bytes_per_second`.
    link_factor: float = 1.0


class LinkDescription(Struct, frozen=True):
    # Of one host, in each direction.
    bytes_per_second: float = 1.25e9
    # The duration of an all-to-all of empty messages is latency + message_seconds * peer count.
    latency_seconds: float = 200e-6
    message_seconds: float = 50e-6
    # The CPU time per byte sent or received.
    byte_cpu_seconds: float = 0.35e-9


class ModelConstants(Struct, frozen=True):
    """Relate the costs of a step to KernelTimes. See journal/design/cost-model.md.

    A factor is a ratio of times. An operation takes `KernelTimes.operation_seconds`.
    """

    # A step's rows, messages and parameters are cached less often than those of the measurement.
    encode_factor: float = 1.27
    pooling_factor: float = 0.987
    update_factor: float = 1.24
    model_factor: float = 0.878
    move_factor: float = 2.04
    cached_read_factor: float = 0.539  # Of a row's later lookups in a step, relative to the first.
    addend_factor: float = 0.376  # Of a row's further gradients, relative to decoding a vector.
    socket_factor: float = 0.929
    dense_sum_factor: float = 12.3  # Per worker and dense row, relative to a read.
    dense_update_factor: float = 0.0646  # Relative to the update of an embedding row.
    # Per parameter and task of the model. See journal/design/pytorch-products.md.
    weight_read_seconds: float = 0.8e-9
    # Indexing, by the requester and by the owner.
    lookup_operations: float = 0.396
    request_operations: float = 2.43
    owner_index_operations: float = 0.607  # Per requested row.
    relocation_operations: float = 2.15  # Per request for a row of a relocated table.
    input_id_operations: float = 0.0985  # Decode and forward one ID.
    input_bag_operations: float = 0.168
    mark_operations: float = 0.227  # Per updated row, for the next commit.
    step_operations: float = 88500.0  # Of the agent.
    message_operations: float = 695.0  # Send and receive one.
    # The delays on the longest path.
    step_delay_operations: float = 11500.0
    straggler_factor: float = 0.0209  # Per square root of the logarithm of the host count.
    # The share of the work for later steps that delays this one, since no task is preempted.
    blocking_factor: float = 0.52
    # The share of the first replies and the last gradients during which workers have no task.
    stall_factor: float = 0.288
    # The link's idle time between two steps, relative to the CPU time of the last round's rows.
    tail_factor: float = 0.526
    # The link and the workers together take the p-norm of their times, with this p.
    overlap_exponent: float = 5.68
    # The estimate for a dense model that was not measured.
    model_vector_seconds: float = 140e-9  # Per vector of REFERENCE_WIDTH that it receives.
    model_parameter_seconds: float = 60e-12  # Per parameter and sample.
    micro_batch_seconds: float = 150e-6
    pytorch_slowdown: float = 3.0  # Of the three above, for a model without compiled kernels.


class ClusterDescription(Struct, frozen=True):
    hosts: tuple[HostDescription, ...]
    link: LinkDescription = LinkDescription()
    constants: ModelConstants = ModelConstants()
    # As `Plan.micro_batch_counts`. None divides the micro-batches by the speeds of the cores.
    micro_batch_counts: tuple[int, ...] | None = None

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
