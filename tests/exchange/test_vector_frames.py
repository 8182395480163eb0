"""The frames of one message of vectors may have any lengths, and arrive in any order."""

import functools
import itertools
import random

import numpy as np
import pytest

from shardembed.engine.graph import Graph, Messages, TaskKernel
from shardembed.engine.task import create_record
from shardembed.errors import PeerError
from shardembed.exchange import vector_tasks
from shardembed.exchange.graph import (
    build_message_error,
    set_vector_lists,
)
from shardembed.exchange.requester import create_incoming, create_outgoing
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.jit.compilation import load_kernel
from shardembed.numerics.codec import ABSENT_HEADER, FLOAT32_HEADER
from shardembed.system.arena import Scope
from tests.support.raw_peer import connect_to_host, encode_frame, start_host

WIDTHS = [random.Random(index).choice([1, 3, 16, 128]) for index in range(40)]
VECTORS = [np.full(width, index, np.float32) for index, width in enumerate(WIDTHS)]


class ReceiverGraph(Graph):
    """Receives one vector of each of WIDTHS from host 0."""

    def __init__(self, scope):
        super().__init__(open_iteration_count=1)
        self.argument = self.create_argument()
        self.indexed = self.add_node("index", [], self.list_vectors)
        settings = create_record(scope, vector_tasks.ALL_TO_ALL, argument=self.argument)
        kernels = (vector_tasks.receive_vectors, vector_tasks.count_single_task)
        action = TaskKernel(*kernels, settings, functools.partial(build_message_error, "vectors"))
        self.received = self.add_node("", [self.indexed], action, messages=Messages(1, "host", 0))
        self.copied = self.add_node("copy", [self.received], self.copy_vectors)
        self.add_node("output", [self.copied], "output")

    def list_vectors(self, task):
        incoming = create_incoming(task.scope, 2, len(WIDTHS))
        incoming.widths[:], incoming.group_starts[1:] = WIDTHS, len(WIDTHS)
        set_vector_lists(task, self.argument, create_outgoing(task.scope, 2, 0, 0), incoming)
        return incoming.references

    def copy_vectors(self, task):
        offsets = (task.get_result(self.indexed) >> HEADER_BITS).tolist()
        ranges = zip(offsets, WIDTHS, strict=True)
        return [bytes(task.arena.memory[offset : offset + 4 * width]) for offset, width in ranges]


@pytest.fixture(scope="module")
def receive_ranges():
    """Return a function that sends one frame per range of VECTORS, and returns what arrived."""
    for function in (vector_tasks.receive_vectors, vector_tasks.count_single_task):
        load_kernel(function, 0)
    generations = map(str, itertools.count())

    def send_and_receive(ranges):
        generation, graph = next(generations), ReceiverGraph(Scope(host[0]))
        with connect_to_host(graph, *host, generation) as (engine, peer):
            peer.sendall(
                b"".join(
                    encode_frame(
                        encode_vectors(start, stop, *present),
                        generation=generation,
                        node=graph.received.index,
                        frame_count=0 if index else len(ranges),
                        first_item=start,
                        item_count=stop - start,
                    )
                    for index, (start, stop, *present) in enumerate(ranges)
                )
            )
            return engine.get_result(graph.copied, engine.take_request("output").iteration)

    with start_host() as host:
        yield send_and_receive


def encode_vectors(start, stop, present_indices=None):
    indices = range(start, stop) if present_indices is None else present_indices
    headers = np.where(np.isin(range(start, stop), indices), FLOAT32_HEADER, ABSENT_HEADER)
    return b"".join([headers.astype(np.uint16), *(VECTORS[x % len(VECTORS)] for x in indices)])


def draw_ranges(generator):
    bounds = sorted(generator.choices(range(len(VECTORS) + 1), k=generator.randrange(12)))
    ranges = list(itertools.pairwise([0, *bounds, len(VECTORS)]))
    return generator.sample(ranges, len(ranges))


def test_frames_of_random_lengths_give_every_vector(receive_ranges):
    generator = random.Random(0)
    for _ in range(200):
        assert receive_ranges(draw_ranges(generator)) == [each.tobytes() for each in VECTORS]


def test_each_vector_must_be_in_exactly_one_part(receive_ranges):
    indices = range(len(VECTORS))
    parts = [(0, len(VECTORS), indices[part::3]) for part in range(3)]
    assert receive_ranges(parts) == [each.tobytes() for each in VECTORS]
    for invalid_parts in (parts[1:], [*parts, parts[0]], [*parts[:2], (0, 40, indices[1::3])]):
        with pytest.raises(PeerError, match="vectors that do not match"):
            receive_ranges(invalid_parts)


def test_frames_with_a_gap_or_an_overlap_are_rejected(receive_ranges):
    generator = random.Random(1)
    for _ in range(200):
        ranges = draw_ranges(generator)
        index = generator.choice([i for i, (start, stop) in enumerate(ranges) if start < stop])
        start, stop = ranges[index]
        ranges[index : index + 1] = generator.choice(
            [
                [(start + 1, stop)],
                [(start, stop + 1)],
                [(start + 1, stop + 1)],
                [(start, stop)] * 2,
            ]
        )
        with pytest.raises(PeerError, match="vectors that do not match"):
            receive_ranges(ranges)
