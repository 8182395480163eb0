"""A host's frames have each trained dense row once, at its position in its owner's message."""

import itertools

import numpy as np
import pytest

from shardembed.exchange.dense.ranges import FRAME_ROW_COUNT, DenseSchedule, get_matrix_rows
from shardembed.exchange.dense.routing import DenseBlock
from shardembed.models.layout import DenseTensor, count_rows


def create_tensors(shapes):
    row_stops = list(itertools.accumulate(count_rows(rows * columns) for rows, columns in shapes))
    ranges = itertools.pairwise([0, *row_stops])
    return [DenseTensor("", shape, "float32", *next(ranges)) for shape in shapes]


def create_blocks(bounds, hops):
    blocks, item_counts = [], dict.fromkeys(hops, 0)
    for owner, (rows, hop) in enumerate(zip(map(range, bounds, bounds[1:]), hops, strict=True)):
        blocks.append(DenseBlock(owner, rows, hop, item_counts[hop]))
        item_counts[hop] += len(rows)
    return blocks


@pytest.mark.parametrize("seed", range(40))
def test_frames_cover_each_message_once(seed):
    rng = np.random.default_rng(seed)
    tensors = create_tensors(np.exp(rng.uniform(0, 8, (5, 2))).astype(int).tolist())
    row_count = tensors[-1].row_stop
    bounds = np.unique([0, *rng.integers(row_count, size=rng.choice([0, 3, 60])), row_count])
    blocks = create_blocks(bounds.tolist(), rng.integers(5, size=len(bounds) - 1).tolist())
    deferred = {index: tensor for index, tensor in enumerate(tensors) if rng.integers(2)}
    schedule = DenseSchedule(blocks, deferred, 2, int(rng.choice([1, 16])))
    frames, frame_bounds = schedule.list_frames()
    for hop in {block.first_hop for block in blocks}:
        sent = frames[frames["destination"] == hop]
        assert sent["index"].tolist() == list(range(len(sent))) and set(sent["count"]) == {
            len(sent)
        }
        items = [
            (frame["first_item"] + position, row)
            for frame in sent
            for position, row in enumerate(range(frame["row_start"], frame["row_stop"]))
        ]
        expected = [row for block in blocks if block.first_hop == hop for row in block.rows]
        assert sorted(items) == list(enumerate(expected))
    assert max(frames["row_stop"] - frames["row_start"]) <= FRAME_ROW_COUNT
    task_starts = schedule.list_shared_task_starts()
    assert task_starts[-1] == frame_bounds[0] and (np.diff(task_starts) > 0).all()
    pairs = itertools.pairwise(frame_bounds)
    for (rows, index), (start, stop) in zip(schedule.deferred, pairs, strict=True):
        assert (frames["row_start"][start], frames["row_stop"][stop - 1]) == (rows.start, rows.stop)
        tensor, (height, width) = tensors[index], tensors[index].shape
        values = range(height * width)[128 * (rows.start - tensor.row_start) :][: 128 * len(rows)]
        assert get_matrix_rows(tensor, rows) == range(values[0] // width, values[-1] // width + 1)


def test_ranges_of_a_matrix_do_not_shrink_with_the_host_count():
    tensors = create_tensors([(768, 1280)] * 4)
    blocks = create_blocks(list(range(0, tensors[-1].row_stop + 1, 30)), range(1024))
    schedule = DenseSchedule(blocks, dict(enumerate(tensors)), 0, 4)
    assert [len(get_matrix_rows(tensors[i], rows)) for rows, i in schedule.deferred] == [192] * 16


def test_peers_get_their_ranges_in_turn_and_the_own_host_last():
    tensors = create_tensors([(384, 1280)] * 4)
    blocks = create_blocks([0, *(tensor.row_stop for tensor in tensors)], range(4))
    schedule = DenseSchedule(blocks, dict(enumerate(tensors)), 1, 1)
    assert [index for _, index in schedule.deferred] == [2, 3, 0, 2, 3, 0, 1, 1]
