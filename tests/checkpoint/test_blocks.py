import functools

import numpy as np
import pytest

from shardembed.checkpoint.files import BLOCK_BYTES
from shardembed.checkpoint.format.chunks import MAX_ENCODED_BYTES
from shardembed.checkpoint.redundancy.blocks import BlockStream
from shardembed.checkpoint.redundancy.stripes import encode_groups


@pytest.mark.parametrize("block_bytes", [BLOCK_BYTES, 8 * BLOCK_BYTES])
def test_blocks_keep_their_contents_while_the_stream_continues(block_bytes):
    rng, blocks = np.random.default_rng(0), []
    sizes = [0, 5, block_bytes - 5, MAX_ENCODED_BYTES, 1, 2 * MAX_ENCODED_BYTES + 3]
    parts = [rng.bytes(size) for size in sizes]
    stream = BlockStream(block_bytes, blocks.append)
    for part in parts:
        stream.append(part)
    stream.finish()
    assert {len(block) for block in blocks[:-1]} == {block_bytes}
    assert b"".join(blocks) == b"".join(parts)
    assert stream.byte_count == sum(sizes)


@pytest.mark.parametrize("stripe_count", [2, 3, 8])
@pytest.mark.parametrize(("group_count", "tail_bytes"), [(0, 1), (0, 1001), (2, 0), (2, 777)])
def test_stripes_have_the_documented_layout(stripe_count, group_count, tail_bytes):
    group_bytes = stripe_count * BLOCK_BYTES
    content = np.random.default_rng(0).bytes(group_count * group_bytes + tail_bytes)
    padded = np.frombuffer(content + bytes(-len(content) % stripe_count), np.uint8)
    groups = np.split(padded, range(group_bytes, len(padded), group_bytes))
    expected = list(np.hstack([group.reshape(stripe_count, -1) for group in groups]))
    expected.append(functools.reduce(np.bitwise_xor, expected))
    stripes = encode_groups(np.frombuffer(content, np.uint8).copy(), stripe_count, True)
    assert np.array_equal(stripes, expected)
