"""Evaluation on the cluster: forward passes only, and metrics merged over all hosts."""

import numpy as np

from shardembed.config.job import Job
from shardembed.data.feed import HostFeed
from shardembed.exchange.links import Phase
from shardembed.exchange.requester import RequestBuilder
from shardembed.models.metrics import EvaluationResult, MetricAccumulator
from shardembed.system.arena import Scope
from shardembed.training import tasks
from shardembed.training.forward import ForwardPass, wait_for_all
from shardembed.training.prefetch import Prefetcher


async def evaluate_model(
    job: Job, raw_labels: tuple[str, ...], forward: ForwardPass, feed: HostFeed, scope: Scope
) -> EvaluationResult:
    runtime, label_names = forward.runtime, job.data.label_names
    runtime.waiting_for = "evaluation"
    no_accumulators = np.zeros(runtime.worker_count, np.int64)
    builder = RequestBuilder(
        forward.routing, job.training.micro_batch_size, forward.buffers.vectors, no_accumulators, 0
    )
    steps = range(feed.schedule.step_count)
    prefetcher = Prefetcher(runtime, forward.links, builder, feed, steps, scope, is_training=False)
    own_metrics = MetricAccumulator(label_names, raw_labels)
    for step in steps:
        prepared = await prefetcher.take_step(step)
        batch, replies = prepared.batch, forward.start_replies(prepared)
        logits = prepared.scope.create_array(np.float32, batch.sample_count, len(label_names))
        await wait_for_all(
            *forward.start_model_rounds(prepared, replies, tasks.predict_micro_batch, logits)
        )
        own_metrics.add(logits, batch.labels, batch.sample_weights)
        prepared.scope.free()
    await wait_for_all(forward.replicas_ready, forward.buffers.wait_until_sent())
    own_metrics.unseen_id_count = feed.reader.decoder.unseen_id_count
    payload = scope.copy_array(np.frombuffer(own_metrics.encode(), np.uint8))
    received = await forward.links.gather(0, Phase.METRICS, payload, scope)
    metrics = MetricAccumulator(label_names, raw_labels)
    for host in range(forward.routing.host_count):
        metrics.merge(forward.links.get_payload(received, host))
    return metrics.get_result()
