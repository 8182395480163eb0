"""Relays of the grid copy replicas and add dense gradients."""

import gc

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.engine.graph import Graph, Messages
from shardembed.engine.kernels.connections import COLUMN_DESTINATION
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges
from shardembed.errors import PeerError
from tests.support.clusters import wait_until
from tests.support.engines import MessageGraph, start_engines
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.jobs import create_job
from tests.support.raw_peer import connect_raw_peer, encode_frame


def test_dense_values_cross_as_many_links_as_on_the_host_route(tmp_path):
    """Forwarding would send 4 copies for each 3 of the host route."""
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": 10, "embedding_dim": 1}],
        model={"name": "mlp", "hidden_sizes": [256, 256]},
        training={"batch_size": 16, "micro_batch_size": 2},
    )
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, [1] * 4) as cluster:
        plan, expected, sent_bytes = build_plan(cluster.layouts, 4), train_reference(job), {}
        boundaries = np.linspace(0, cluster.layouts[-1].row_count, 5).astype(int).tolist()
        dense = replace(plan.dense_table, position_boundaries=tuple(boundaries), hosts=(2, 0, 3, 1))
        for route in ("host", "grid"):
            plan = replace(plan, tables=(*plan.embedding_tables, dense), control_route=route)
            assert cluster.train(plan) == expected
            sent_bytes[route] = cluster.sent_bytes
    assert sent_bytes["grid"] == pytest.approx(sent_bytes["host"], rel=0.05)


@pytest.mark.parametrize("route", ["host", "grid"])
def test_frame_for_a_column_is_rejected_by_a_host_that_relays_nothing(route):
    graph = MessageGraph(route, is_all_to_all=True)
    with connect_raw_peer(graph) as (engine, peer):
        graph.start_exchange(engine, [None, None], 1)
        peer.sendall(encode_frame(b"data", destination=COLUMN_DESTINATION))
        with pytest.raises(PeerError, match="does not match") as raised:
            graph.finish_exchange(engine)
    assert raised.value.host_index == 0


class SubsetGraph(Graph):
    """Waits for hosts 1 and 2. A host sends to host 0 if it gets an input."""

    def __init__(self):
        super().__init__(open_iteration_count=1)
        self.add_node("send", [self.add_node("input", action="input")], self.send_value)
        self.received = self.add_node("receive", messages=Messages(2, "grid", 0, sources=(1, 2)))

    def send_value(self, task):
        ranges = Ranges(np.zeros(4, np.int64), np.array([0, *[NO_MESSAGE] * 3]))
        task.send_messages(self.received, ranges)


def test_only_a_source_of_a_hop_is_a_pending_peer():
    with start_engines([SubsetGraph() for _ in range(4)], 1, {"grid"}) as (engines, _, _):
        engines[1].finish_request(engines[1].take_request("input"))
        wait_until(lambda: engines[0].monitor.list_pending_peers() == [2], "the frame of host 1")
