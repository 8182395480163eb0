"""Relays of the grid pool, deduplicate, add dense gradients and copy replicas."""

import gc

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.tables import MAX_POOLED_BAG_LENGTH
from shardembed.engine.graph import Graph, Messages
from shardembed.engine.kernels.connections import COLUMN_DESTINATION
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges
from shardembed.errors import PeerError
from shardembed.exchange import relay_routing
from tests.support.clusters import wait_until
from tests.support.engines import MessageGraph, start_engines
from tests.support.hosts import ThreadCluster, build_plan, draw_plan, train_reference
from tests.support.jobs import create_job, draw_samples
from tests.support.raw_peer import connect_raw_peer, encode_frame

TABLES = [
    {"name": "item", "num_embeddings": 900, "embedding_dim": 70, "feature_names": ["a", "b"]},
    {"name": "mean", "num_embeddings": 40, "embedding_dim": 128, "pooling": "mean"},
    {"name": "frozen", "num_embeddings": 30, "embedding_dim": 33, "frozen": True},
    {"name": "user", "num_embeddings": 300, "embedding_dim": 1},
    {
        "name": "weighted",
        "num_embeddings": 20,
        "embedding_dim": 16,
        "features": {"weighted": {"weight_column": "weights"}},
    },
]


def move_to_grid(plan):
    tables = tuple(replace(table, route="grid") for table in plan.tables)
    return replace(plan, tables=tables, control_route="grid")


def place_in_grid_row(plan, hosts):
    """Give the row blocks of each table to `hosts` in turn, so that one relay has whole bags."""
    tables = (
        replace(table, hosts=tuple(np.resize(hosts, len(table.hosts)).tolist()))
        for table in plan.embedding_tables
    )
    return replace(plan, tables=(*tables, plan.dense_table))


@pytest.mark.parametrize(
    ("exchange_bits", "early_replies", "max_gradient_norm"), [(None, False, 0.05), (9, True, None)]
)
def test_relayed_plans_equal_the_reference(
    tmp_path, monkeypatch, exchange_bits, early_replies, max_gradient_norm
):
    training = {"batch_size": 40, "micro_batch_size": 3, "exchange_bits": exchange_bits}
    options = {
        "tables": TABLES,
        "plan": {"early_replies": early_replies},
        "training": training | {"max_gradient_norm": max_gradient_norm},
    }
    job, rng = create_job(tmp_path / "schema", **options), np.random.default_rng(0)
    columns = draw_samples(job, 130, rng, max_bag_length=9).to_pydict()
    for index, length in ((3, MAX_POOLED_BAG_LENGTH), (50, MAX_POOLED_BAG_LENGTH + 1)):
        columns["a"][index] = rng.integers(900, size=length).tolist()
    job = create_job(tmp_path, train_data=[columns], **options)
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, [2, 1, 1, 1, 1, 1, 1]) as cluster:
        expected, layouts = train_reference(job), cluster.layouts
        pooled = build_plan(layouts, 7, 4, 2, {"scheme": "pooled"}, round_count=2)
        hot = build_plan(layouts, 7, 3, 1, {"scheme": "pooled", "hot_rows": (0, 1)})
        plans = [
            replace(pooled, micro_batch_counts=(3, 0, 2, 3, 4, 0, 0)),
            place_in_grid_row(pooled, (3, 4, 5)),
            place_in_grid_row(replace(pooled, is_packed=False), (6, 0, 1)),  # With the last row.
            place_in_grid_row(hot, (0, 1, 2)),
            *(draw_plan(rng, layouts, host_count) for host_count in (2, 5, 6)),
            replace(place_in_grid_row(pooled, (3, 4, 5)), excluded_relays=(1, 3, 6)),
            replace(draw_plan(rng, layouts, 7), excluded_relays=(0, 5)),
        ]
        for plan in map(move_to_grid, plans):
            assert cluster.train(plan) == expected, plan
        monkeypatch.setattr(relay_routing, "MAX_GROUP_ROW_COUNT", 500)
        assert cluster.train(move_to_grid(plans[1])) == expected


@pytest.mark.parametrize(("scheme", "row_count"), [("pooled", 100_000), ("dedup", 300)])
def test_relays_send_fewer_vectors_than_they_receive(tmp_path, scheme, row_count):
    """Forwarding would send 12 vectors for each 8 of the host route.

    Each host needs all three shards for a bag, or nearly all rows. Of 8 remote owners or
    requesters, 6 are then behind 2 relays, which send a third of the vectors on.
    """
    job = create_job(
        tmp_path,
        tables=[{"name": "item", "num_embeddings": row_count, "embedding_dim": 512}],
        sample_counts=[9 * 64],
        eval_sample_count=9,
        max_bag_length=60,
        model={"hidden_sizes": [1], "group_count": 1},
        training={"batch_size": 9 * 64, "micro_batch_size": 64},
    )
    gc.collect()  # The address space holds only 15 arenas, those of earlier tests included.
    with ThreadCluster(job, [1] * 9) as cluster:
        plan = place_in_grid_row(
            build_plan(cluster.layouts, 9, 3, 1, {"scheme": scheme}), (3, 4, 5)
        )
        expected = cluster.train(plan)
        host_route_bytes = cluster.sent_bytes
        assert cluster.train(move_to_grid(plan)) == expected
    assert cluster.sent_bytes < 1.15 * host_route_bytes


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


def test_source_of_an_early_part_is_a_pending_peer():
    graph = MessageGraph("host")
    graph.received.messages = Messages(1, "host", 0)
    with connect_raw_peer(graph) as (engine, peer):
        peer.sendall(encode_frame(b"part", frame_count=0))
        wait_until(lambda: engine._layout.instances["frame_count"].any(), "the part")
        assert engine.monitor.list_pending_peers() == [0]
