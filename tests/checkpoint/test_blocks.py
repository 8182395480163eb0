import numpy as np
import pytest

from shardembed.checkpoint.files import BLOCK_BYTES
from shardembed.checkpoint.format.chunks import MAX_ENCODED_BYTES
from shardembed.checkpoint.redundancy.blocks import BlockStream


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
