"""The predicted duration of a step: the work of each phase, and the longest path through them."""

import math
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from shardembed.planner.cluster import REFERENCE_WIDTH, ModelConstants
from shardembed.planner.cost.access_profile import AccessProfile, FloatArray
from shardembed.planner.cost.keys import compute_key_seconds
from shardembed.planner.cost.relays import compute_relay_shares
from shardembed.planner.cost.traffic import Phase, TrafficModel, get_message_seconds

# The indices of `StepCosts.byte_seconds`. Phases that are not listed run ahead of their step.
REPLIES, GRADIENTS, BLOCK_SUMS, FINAL, BACKGROUND = range(5)
PHASE_GROUPS = {
    "late_moves": REPLIES,
    "replies": REPLIES,
    "gradients": GRADIENTS,
    "dense_gradients": FINAL,
    "parameters": FINAL,
    "block_sums": BLOCK_SUMS,
}
# As in `training.dense.merged_groups`.
MAX_MERGED_COUNT = 4
# The weight gradients are one of the three products of a layer.
DEFERRED_MODEL_SHARE = 1 / 3


class HostWork(NamedTuple):
    """The CPU seconds of each host in one step."""

    encode: FloatArray  # Replies and gradients.
    model: FloatArray  # With the pooling of its input.
    update: FloatArray
    dense_update: FloatArray  # Sum, encode, apply and clear the dense gradients.
    indexing: FloatArray  # For later steps.
    agent: FloatArray  # Decode the input and mark the updated rows.


class StepCosts(NamedTuple):
    """The seconds of each part of a step by itself, on the host for which it takes longest."""

    constants: ModelConstants
    round_count: int
    message_count: int  # Of all hosts.
    byte_seconds: FloatArray  # By group of phases, like `message_seconds`.
    message_seconds: FloatArray
    latency_seconds: float
    delay_seconds: float  # Wake-ups, and the short tasks that run on one worker.
    exchange_seconds: float  # Encoding and sockets.
    model_seconds: float
    # The time for which dense gradients cross the link while deferred ones are computed.
    overlapped_seconds: float
    update_seconds: float
    has_early_updates: bool  # Whether rows may be updated before the summaries of their step.
    dense_update_seconds: float
    background_seconds: float  # Indexing, and the agent if it shares the workers' cores.
    compute_seconds: float  # All CPU time.
    straggler_factor: float

    def compute_link_seconds(self) -> FloatArray:
        """One message is handled while another is on the link, so the larger cost dominates."""
        return np.hypot(self.byte_seconds, self.message_seconds)

    def compute_step_seconds(self) -> float:
        """Return the time of the busiest resource, or of the longest chain of dependent parts."""
        replies, gradients, block_sums, final, background = self.compute_link_seconds()
        constants, round_share, slowdown = (
            self.constants,
            1 / self.round_count,
            self.straggler_factor,
        )
        overhead = self.delay_seconds + self.latency_seconds
        encode, update = slowdown * self.exchange_seconds / 2, slowdown * self.update_seconds
        # The rows of the last round are updated between its gradients and the next replies.
        link_gap = constants.tail_factor * round_share * (update + encode) + overhead
        link_path = replies + gradients + block_sums + final + max(background, link_gap)
        # The other updates fill idle time, or wait for the last micro-batch of all hosts.
        late_update = round_share * update if self.has_early_updates else update
        final = max(final - self.overlapped_seconds, 0)
        last_round = max(
            final + round_share * (gradients + update), round_share * encode + late_update
        )
        worker_path = (
            block_sums
            + max(round_share * replies, encode)
            + slowdown * (self.model_seconds + self.dense_update_seconds)
            + (1 - round_share) * encode
            + last_round
            + constants.blocking_factor * self.background_seconds
            + overhead
        )
        stall_seconds = constants.stall_factor * round_share * (replies + gradients)
        worker_path = max(worker_path, slowdown * self.compute_seconds + stall_seconds)
        # Both vary from step to step, so their expected maximum is larger than either.
        return float(np.linalg.norm([link_path, worker_path], constants.overlap_exponent))


def compute_dense_seconds(profile: AccessProfile) -> FloatArray:
    """Return the time of each host in the dense model, summed over its workers."""
    constants, layout = profile.cluster.constants, profile.layouts[-1]
    sample_count = min(profile.job.training.micro_batch_size, profile.batch_size)
    if (seconds := profile.kernel_times.model_seconds) is None:
        vector_count = np.sum(profile.input_vector_counts * profile.widths / REFERENCE_WIDTH).item()
        seconds = constants.micro_batch_seconds + sample_count * (
            constants.model_vector_seconds * vector_count / profile.batch_size
            + constants.model_parameter_seconds * layout.row_count * layout.width
        )
        seconds *= 1 if profile.has_compiled_model else constants.pytorch_slowdown
    batch_seconds = constants.model_factor * seconds * profile.batch_size / sample_count
    return batch_seconds * profile.sample_shares / profile.cpu_speeds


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
    def host_work(self) -> HostWork:
        profile, loads, none = self.profile, self.loads, np.zeros(len(self.shard_hosts))
        times, constants = profile.kernel_times.wide, profile.cluster.constants
        row_count = profile.layouts[-1].row_count
        # The sums are float64, and are read once and cleared once.
        sum_seconds = constants.dense_sum_factor * times.read_seconds
        dense_seconds = row_count * (sum_seconds + profile.remote_share * times.encode_seconds)
        owner_seconds = self.dense_row_counts * (
            profile.host_count * times.decode_seconds
            + constants.dense_update_factor * times.update_seconds
        )
        agent_operations = constants.step_operations + profile.sample_shares * (
            constants.input_id_operations * profile.input_lookup_counts.sum()
            + constants.input_bag_operations * len(profile.job.features) * profile.batch_size
        )
        agent_operations += constants.mark_operations * self.sum_by_host(loads.updated_row_counts)
        # Relays do the work of an owner and that of a requester once more.
        relay_shares = compute_relay_shares(profile, self.plan.excluded_relays)
        relay_encode, relay_indexing = (
            seconds @ self.is_relayed * relay_shares / profile.cpu_speeds
            for seconds in (
                loads.reply_seconds + loads.gradient_seconds,
                loads.requester_index_seconds,
            )
        )
        return HostWork(
            self.get_host_seconds(loads.reply_seconds, loads.gradient_seconds) + relay_encode,
            self.get_host_seconds(none, loads.pooling_seconds) + compute_dense_seconds(profile),
            self.get_host_seconds(loads.update_seconds, loads.relocated_row_update_seconds),
            (dense_seconds + owner_seconds) / profile.cpu_speeds,
            self.get_host_seconds(loads.owner_index_seconds, loads.requester_index_seconds)
            + relay_indexing
            + compute_key_seconds(profile),
            agent_operations * profile.kernel_times.operation_seconds / profile.overhead_speeds,
        )

    @cached_property
    def link_phases(self) -> list[Phase]:
        return self.phases if self.profile.host_count > 1 else []

    def compute_socket_seconds(self, round_count: int) -> FloatArray:
        """Return the CPU time that each host spends on its connections."""
        profile = self.profile
        message_seconds = (
            profile.cluster.constants.message_operations * profile.kernel_times.operation_seconds
        )
        seconds = np.zeros(profile.host_count)
        for phase in self.link_phases:
            byte_counts = np.add(*self.compute_link_bytes(phase, round_count))
            seconds += byte_counts * profile.byte_cpu_seconds / 2
            seconds += message_seconds * self.count_messages(phase, round_count)
        return seconds / profile.overhead_speeds

    def compute_model_seconds(self, round_count: int) -> FloatArray:
        """The micro-batches of a round that run in one task read the weights only once."""
        profile, seconds = self.profile, self.host_work.model
        if not (profile.job.model.may_compile or profile.job.model.name == "mlp"):
            return seconds
        batch_counts, layout = profile.host_micro_batch_counts, profile.layouts[-1]
        merged_counts = (batch_counts / (round_count * profile.worker_counts)).clip(
            1, MAX_MERGED_COUNT
        )
        read_seconds = (
            profile.cluster.constants.weight_read_seconds * layout.row_count * layout.width
        )
        saved_seconds = read_seconds * batch_counts / profile.cpu_speeds
        return seconds - np.minimum(saved_seconds, seconds / 2) * (1 - 1 / merged_counts)

    def compute_step_costs(self, round_count: int) -> StepCosts:
        profile, link, work = self.profile, self.profile.cluster.link, self.host_work
        constants = profile.cluster.constants
        byte_counts = np.zeros((BACKGROUND + 1, 2, profile.host_count))
        message_counts, message_seconds, hop_counts = np.zeros((3, BACKGROUND + 1))
        deferred_seconds = 0.0
        for phase in self.link_phases:
            group = PHASE_GROUPS.get(phase.name, BACKGROUND)
            byte_counts[group] += (phase_bytes := self.compute_link_bytes(phase, round_count))
            if phase.name == "dense_gradients" and profile.job.model.may_compile:
                deferred_seconds = np.max(np.divide(phase_bytes, profile.link_rates))
            message_counts[group] += (count := self.count_messages(phase, round_count))
            message_seconds[group] += count * get_message_seconds(profile, phase.route)
            if phase.name != "late_moves":  # No reply waits for them.
                hop_counts[group] += 2 if phase.route == "grid" else 1
        hop_count = max(hop_counts[:FINAL].sum(), hop_counts[FINAL])

        parallel_counts = np.minimum(profile.worker_counts, profile.core_counts)
        exchange_seconds = work.encode + self.compute_socket_seconds(round_count)
        model_work = self.compute_model_seconds(round_count)
        step_work = exchange_seconds + model_work + work.update + work.dense_update
        # The agent takes cores from the workers, unless the host has spare ones.
        compute_seconds = np.maximum(
            (step_work + work.indexing) / parallel_counts,
            (step_work + work.indexing + work.agent) / profile.core_counts,
        )
        # A micro-batch runs on one worker, so the last ones leave other workers idle.
        batch_counts = np.maximum(profile.host_micro_batch_counts, 1)
        model_seconds = model_work / batch_counts * np.ceil(batch_counts / parallel_counts)
        operation_seconds = profile.kernel_times.operation_seconds / profile.overhead_speeds.min()
        return StepCosts(
            constants=constants,
            round_count=round_count,
            message_count=round(message_counts.sum() * profile.host_count),
            byte_seconds=(byte_counts / profile.link_rates).max(axis=(1, 2)),
            message_seconds=message_seconds,
            latency_seconds=float(hop_count * link.latency_seconds),
            delay_seconds=float(constants.step_delay_operations * operation_seconds),
            exchange_seconds=(exchange_seconds / parallel_counts).max(),
            model_seconds=model_seconds.max(),
            overlapped_seconds=min(deferred_seconds, DEFERRED_MODEL_SHARE * model_seconds.max()),
            update_seconds=(work.update / parallel_counts).max(),
            has_early_updates=bool(profile.job.commit.pre_images),
            dense_update_seconds=(work.dense_update / parallel_counts).max(),
            background_seconds=(compute_seconds - step_work / parallel_counts).max(),
            compute_seconds=float(compute_seconds.max()),
            # Each phase waits for the slowest host, and the speeds of equal hosts vary over time.
            straggler_factor=1
            + constants.straggler_factor * math.sqrt(math.log(profile.host_count)),
        )
