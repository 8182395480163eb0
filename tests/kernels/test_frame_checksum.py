import numpy as np
import pytest

from shardembed.transport.frame_checksum import hash_bytes, hash_segments


@pytest.mark.parametrize("byte_count", [0, 1, 127, 128, 129, 5000])
def test_checksum_does_not_depend_on_the_segments(byte_count):
    rng = np.random.default_rng(byte_count)
    content = rng.integers(256, size=byte_count, dtype=np.uint8)
    for segment_count in range(1, 30):
        bounds = np.sort([0, byte_count, *rng.integers(byte_count + 1, size=segment_count - 1)])
        segments = np.stack([content.ctypes.data + bounds[:-1], np.diff(bounds)], axis=1)
        assert hash_segments(segments) == hash_bytes(content)


@pytest.mark.parametrize("high", [1, 256])
def test_every_flipped_bit_and_every_length_has_its_own_checksum(high):
    content = np.random.default_rng(0).integers(high, size=700, dtype=np.uint8)
    checksums = [hash_bytes(content[:length]) for length in range(len(content) + 1)]
    for bit in range(8 * len(content)):
        changed = content.copy()
        changed[bit // 8] ^= 1 << bit % 8
        checksums.append(hash_bytes(changed))
    assert len(set(checksums)) == len(checksums)


def test_reordered_blocks_change_the_checksum():
    rng = np.random.default_rng(0)
    for block_bytes in (8, 128, 4096):
        blocks = rng.integers(256, size=(64, block_bytes), dtype=np.uint8)
        checksums = {hash_bytes(rng.permutation(blocks).reshape(-1)) for _ in range(100)}
        assert len(checksums) == 100
