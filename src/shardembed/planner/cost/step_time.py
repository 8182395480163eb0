"""The predicted duration of a step: the work of each phase, and the critical path through them."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shardembed.planner.cluster import REFERENCE_WIDTH
from shardembed.planner.cost.access_profile import LOOKUPS, AccessProfile, FloatArray
from shardembed.planner.cost.traffic import Phase, TrafficModel

# These phases precede a step or run several steps ahead of it, in the gaps of the others.
BACKGROUND_PHASES = ("samples", "ids")
# These follow the last micro-batch.
SERIAL_PHASES = ("dense_gradients", "parameters", "block_sums")


class StepTime(NamedTuple):
    total_seconds: float
    link_seconds: float
    compute_seconds: float
    overhead_seconds: float
    message_count: int


class PhaseWork(NamedTuple):
    """The CPU seconds of each host's workers in one step."""

    encode: FloatArray  # Replies and gradients.
    model: FloatArray  # With the pooling of its input.
    update: FloatArray
    dense_update: FloatArray  # Sum, encode, apply and clear the dense gradients.


def compute_dense_seconds(profile: AccessProfile) -> FloatArray:
    """Return the time of each host in the dense model, summed over its workers."""
    constants, layout = profile.cluster.constants, profile.layouts[-1]
    sample_count = min(profile.job.training.micro_batch_size, profile.batch_size)
    if (seconds := profile.kernel_times.model_seconds) is None:
        vector_count = np.sum(profile.vector_counts * profile.widths / REFERENCE_WIDTH).item()
        seconds = constants.micro_batch_seconds + sample_count * (
            constants.model_vector_seconds * vector_count / profile.batch_size
            + constants.model_parameter_seconds * layout.row_count * layout.width
        )
        seconds *= 1 if profile.has_compiled_model else constants.pytorch_slowdown
    batch_seconds = constants.model_factor * seconds * profile.batch_size / sample_count
    return batch_seconds * profile.sample_shares / profile.cpu_speeds


def compute_smooth_maximum(first: float, second: float, exponent: float) -> float:
    return (first**exponent + second**exponent) ** (1 / exponent)


@dataclass(frozen=True, eq=False)
class TimeModel(TrafficModel):
    """Adds CPU time and the step time to the traffic of a plan."""

    def get_host_seconds(self, owner: FloatArray, requester: FloatArray) -> FloatArray:
        """Spread the seconds that each shard causes on its owner and on all requesters."""
        seconds = self.sum_by_host(owner) + requester.sum() * self.profile.sample_shares
        return seconds / self.profile.cpu_speeds

    @cached_property
    def embedding_seconds(self) -> FloatArray:
        return self.get_host_seconds(self.loads.owner_seconds, self.loads.requester_seconds)

    @cached_property
    def phase_work(self) -> PhaseWork:
        profile, loads, none = self.profile, self.loads, np.zeros(len(self.shard_hosts))
        times, constants = profile.kernel_times.wide, profile.cluster.constants
        row_count, worker_counts = profile.layouts[-1].row_count, profile.worker_counts
        # A worker's sums are float64, and are read once and cleared once.
        sum_seconds = constants.dense_sum_factor * times.read_seconds * worker_counts
        dense_seconds = row_count * (sum_seconds + profile.remote_share * times.encode_seconds)
        dense_seconds += self.dense_row_counts * (
            profile.host_count * times.decode_seconds
            + constants.dense_update_factor * times.update_seconds
        )
        return PhaseWork(
            self.get_host_seconds(loads.reply_seconds, loads.gradient_seconds),
            self.get_host_seconds(none, loads.pooling_seconds) + compute_dense_seconds(profile),
            self.get_host_seconds(loads.update_seconds, loads.relocated_row_update_seconds),
            dense_seconds / profile.cpu_speeds,
        )

    @cached_property
    def index_seconds(self) -> FloatArray:
        """The CPU time of each agent for reading and indexing the samples of one step."""
        profile, loads, constants = self.profile, self.loads, self.profile.cluster.constants
        operation_count = (
            constants.input_id_operations * profile.access_counts[:, LOOKUPS].sum()
            + constants.input_bag_operations * len(profile.job.features) * profile.batch_size
        ) * profile.sample_shares
        input_seconds = (
            operation_count * profile.kernel_times.operation_seconds / profile.cpu_speeds
        )
        return input_seconds + self.get_host_seconds(
            loads.owner_index_seconds, loads.requester_index_seconds
        )

    @cached_property
    def link_phases(self) -> list[Phase]:
        return self.phases if self.profile.host_count > 1 else []

    def compute_link_seconds(self, phase: Phase, round_count: int) -> float:
        """Return the duration of `phase` on the busiest link."""
        byte_counts = np.maximum(*self.compute_link_bytes(phase, round_count))
        # One message is handled while another is on the link, so the larger cost dominates.
        return math.hypot(
            float((byte_counts / self.profile.link_rates).max()),
            self.count_messages(phase, round_count) * self.profile.cluster.link.message_seconds,
        )

    def compute_agent_seconds(self, round_count: int) -> FloatArray:
        """Return the CPU time of each agent: input, indexing, the step driver and the sockets."""
        profile, constants = self.profile, self.profile.cluster.constants
        operation_counts = (
            constants.step_operations + constants.task_operations * profile.host_micro_batch_counts
        )
        byte_counts = np.zeros(profile.host_count)
        for phase in self.link_phases:
            byte_counts += np.add(*self.compute_link_bytes(phase, round_count))
            operation_counts = operation_counts + (
                constants.exchange_operations * self.count_exchanges(phase, round_count)
                + constants.message_operations * self.count_messages(phase, round_count)
            )
        driver_seconds = operation_counts * profile.kernel_times.operation_seconds
        other_seconds = driver_seconds + byte_counts * profile.byte_cpu_seconds / 2
        return self.index_seconds + other_seconds / profile.cpu_speeds

    def compute_step_time(self, round_count: int) -> StepTime:
        profile, link, work = self.profile, self.profile.cluster.link, self.phase_work
        constants, worker_counts = profile.cluster.constants, profile.worker_counts
        round_link_seconds = serial_link_seconds = message_count = hop_count = 0.0
        for phase in self.link_phases:
            message_count += self.count_messages(phase, round_count)
            if phase.name in SERIAL_PHASES:
                serial_link_seconds += self.compute_link_seconds(phase, round_count)
            else:
                round_link_seconds += self.compute_link_seconds(phase, round_count)
            if phase.name not in BACKGROUND_PHASES:
                hop_count += 2 if phase.route == "grid" else 1

        operation_seconds = profile.kernel_times.operation_seconds / profile.cpu_speeds
        agent_seconds = self.compute_agent_seconds(round_count)
        worker_seconds = np.sum(work, axis=0)
        # The agent's threads take cores from the workers, unless the host has spare ones.
        core_counts = profile.core_counts
        compute_seconds = np.maximum(
            worker_seconds / worker_counts, (worker_seconds + agent_seconds) / core_counts
        )
        # A micro-batch runs on one worker, so the last ones leave other workers idle.
        batch_counts = np.maximum(profile.host_micro_batch_counts, 1)
        idle_fractions = np.ceil(batch_counts / worker_counts) / batch_counts - 1 / worker_counts
        # No row is updated before the last micro-batch of all hosts has finished.
        update_seconds = (work.update + work.dense_update) / np.minimum(worker_counts, core_counts)
        rounds_seconds = compute_seconds + work.model * idle_fractions - update_seconds
        # Each phase waits for the slowest host, and the speeds of equal hosts vary over time.
        delay_factor = 1 + constants.straggler_factor * math.sqrt(math.log(profile.host_count))
        path_seconds = delay_factor * float(rounds_seconds.max()) + compute_smooth_maximum(
            serial_link_seconds, delay_factor * update_seconds.max(), constants.final_exponent
        )
        # One round runs the link and the workers in turn, and many rounds overlap them.
        link_seconds = round_link_seconds + serial_link_seconds
        overlapped_seconds = compute_smooth_maximum(
            link_seconds, path_seconds, constants.overlap_exponent
        )
        exposed_seconds = max(round_link_seconds + path_seconds - overlapped_seconds, 0)
        exposed_seconds *= constants.exposure_factor / round_count**constants.round_exponent
        overhead_seconds = hop_count * link.latency_seconds + float(operation_seconds.max()) * (
            constants.step_delay_operations + constants.hop_delay_operations * hop_count
        )
        return StepTime(
            float(overlapped_seconds + exposed_seconds + overhead_seconds),
            link_seconds,
            float(compute_seconds.max()),
            overhead_seconds,
            round(message_count * profile.host_count),
        )
