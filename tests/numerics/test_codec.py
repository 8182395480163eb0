import numba
import numpy as np
import pytest

from shardembed.jit import simd
from shardembed.numerics import codec, gradients


@numba.njit
def call_with_lanes(function, width, *arguments):
    if width % simd.WIDE_LANE_COUNT == 0:
        return function(simd.get_wide_lanes(), *arguments)
    return function(simd.get_narrow_lanes(), *arguments)


@numba.njit
def encode_and_decode(lanes, scratch, encoded, decoded, width, is_packed):
    address = simd.get_address(encoded)
    header = codec.encode_vector(lanes, simd.get_address(scratch), address, width, is_packed)
    codec.add_vector(lanes, simd.get_address(decoded), address, header, width, True)
    return codec.get_encoded_size(header, width)


@numba.njit
def encode_and_decode_float32(lanes, values, encoded, decoded, scratch):
    address, target, width = simd.get_address(encoded), simd.get_address(decoded), len(values)
    header = codec.encode_float32(lanes, simd.get_address(values), address, width, True)
    if not codec.decode_float32(lanes, address, header, target, width):
        codec.add_vector(lanes, simd.get_address(scratch), address, header, width, True)
        codec.write_float32(lanes, simd.get_address(scratch), target, width)
    return codec.get_encoded_size(header, width)


@pytest.mark.parametrize("width", [1, 17, 128])
def test_float32_path_is_lossless_and_as_narrow(width):
    rng = np.random.default_rng(width)
    for bit_count in range(1, 40):
        for exponent in (-149, -120, -100, -31, 0, 80):
            integers = rng.integers(-(2**bit_count), 2**bit_count, width)
            integers[0] = rng.choice([-(2**bit_count), 2**bit_count - 1, integers[0]])
            values = np.ldexp(integers.astype(np.float32), exponent)
            encoded, decoded = np.full(8 * width + 64, 0xA5, np.uint8), np.ones(width, np.float32)
            size = call_with_lanes(
                encode_and_decode_float32, width, values, encoded, decoded, np.zeros(width + 16)
            )
            np.testing.assert_array_equal(decoded, values)
            # A send buffer reserves only 4 bytes per value, and the next vector may be in flight.
            assert size <= 4 * width and (encoded[size:] == 0xA5).all()
            assert exponent != -31 or not values.any() or size == measure_round_trip(values)


def measure_round_trip(values, is_packed=True):
    """Assert that `values` decode unchanged and that no other byte is written. Return the size."""
    width = len(values)
    scratch, decoded = np.zeros(width + 16), np.ones(width + 16)
    scratch[:width] = values
    encoded = np.full(8 * width + 64, 0xA5, np.uint8)
    size = call_with_lanes(encode_and_decode, width, scratch, encoded, decoded, width, is_packed)
    np.testing.assert_array_equal(decoded[:width], values)
    assert not decoded[width : -(-width // 16) * 16].any()
    assert size <= 8 * width
    assert (encoded[size:] == 0xA5).all()
    return size


@pytest.mark.parametrize("width", [1, 3, 16, 17, 100, 128, 1280])
@pytest.mark.parametrize("is_packed", [True, False])
def test_every_bit_count_is_lossless(width, is_packed):
    rng = np.random.default_rng(width)
    for bit_count in range(1, 54):
        for exponent in (-600, -140, -31, 0, 90):
            integers = rng.integers(-(2**bit_count), 2**bit_count, width)
            integers[0] = rng.choice([-(2**bit_count), 2**bit_count - 1, integers[0]])
            measure_round_trip(np.ldexp(integers.astype(np.float64), exponent), is_packed)


@pytest.mark.parametrize("bit_count", range(24, 53))
def test_size_follows_the_bit_count(bit_count):
    integers = np.random.default_rng(0).integers(0, 2 ** (bit_count - 1), 128) | 1
    integers[5] = 1 - 2 ** (bit_count - 1)
    assert measure_round_trip(integers * 2.0**-40) == 16 * bit_count


@pytest.mark.parametrize("outlier", [0.0, 1e-30, 1e-300, 1e30, np.inf, np.nan])
def test_values_without_a_common_quantization_step_are_lossless(outlier):
    for values in (np.zeros(128), np.ones(128), np.random.default_rng(0).normal(size=128)):
        values[7] = outlier
        measure_round_trip(values)


def test_float32_values_never_grow():
    values = np.random.default_rng(0).normal(size=128).astype(np.float32)
    values[0] = 1e-20
    assert measure_round_trip(values) == measure_round_trip(values, is_packed=False) == 512


@numba.njit
def encode_with_both_lanes(values, narrow, wide):
    source, width = simd.get_address(values), len(values)
    codec.encode_float32(simd.get_narrow_lanes(), source, simd.get_address(narrow), width, True)
    codec.encode_float32(simd.get_wide_lanes(), source, simd.get_address(wide), width, True)


def test_encoding_does_not_depend_on_the_block_size():
    values = np.random.default_rng(0).integers(-(2**26), 2**26, 256).astype(np.float32)
    narrow, wide = np.zeros((2, 1024), np.uint8)
    encode_with_both_lanes(values, narrow, wide)
    assert narrow.any()
    np.testing.assert_array_equal(narrow, wide)


@numba.njit
def encode_both_layouts(values, stored, sent):
    lanes, source, width = simd.get_wide_lanes(), simd.get_address(values), len(values)
    codec.encode_float32(lanes, source, simd.get_address(stored), width, True, is_stored=True)
    return codec.encode_float32(lanes, source, simd.get_address(sent), width, True)


@numba.njit
def decode_with_narrow_lanes(encoded, header, decoded):
    address, target = simd.get_address(encoded), simd.get_address(decoded)
    codec.add_vector(simd.get_narrow_lanes(), target, address, header, len(decoded), True)


@pytest.mark.parametrize("bit_count", range(24, 29))
def test_messages_are_interleaved_and_commits_are_not(bit_count):
    rng = np.random.default_rng(bit_count)
    integers = rng.integers(1 - 2**23, 2**23, 128) << rng.integers(bit_count - 23, size=128)
    integers[:2] = 1, 2 ** (bit_count - 2)
    stored, sent = np.full((2, 512), 0xA5, np.uint8)
    header = encode_both_layouts(integers.astype(np.float32), stored, sent)
    assert header & codec.BIT_COUNT_MASK == bit_count
    stored_groups = stored[: 16 * bit_count].reshape(8, -1)
    biased = (integers + 2 ** (bit_count - 1)).reshape(8, 16)
    np.testing.assert_array_equal(stored_groups[:, :32].view("<u2"), biased & 0xFFFF)
    np.testing.assert_array_equal(stored_groups[:, 32:48], biased >> 16 & 255)
    high_bits = integers >> bit_count - 24
    np.testing.assert_array_equal(sent[:384].view("<i4") >> 8, high_bits[:96])
    decode_with_narrow_lanes(sent, header, decoded := np.zeros(128))
    np.testing.assert_array_equal(decoded, integers)


@numba.njit
def round_and_encode(values, bit_count, encoded, decoded):
    lanes, source = simd.get_wide_lanes(), simd.get_address(values)
    largest_bits = codec.find_largest_bits(lanes, source, 128)
    exponent = gradients.choose_exponent(largest_bits, bit_count)
    gradients.quantize_vector(lanes, source, 128, exponent)
    header = codec.encode_quantized(source, simd.get_address(encoded), largest_bits, exponent)
    if header:
        decode_with_narrow_lanes(encoded, header, decoded)
    return header


@pytest.mark.parametrize("bit_count", [12, 23, 24, 28])
def test_quantized_vector_is_lossless_if_its_largest_value_rounds_up(bit_count):
    rng = np.random.default_rng(bit_count)
    for largest in (1, *(sign * (2 - ulps * 2.0**-23) for ulps in range(1, 9) for sign in (1, -1))):
        for scale in (0, 2.0**-120, 2.0**-80, 1, 2.0**80, 2.0**120):
            values = (scale * np.append(largest, rng.uniform(-1, 1, 127))).astype(np.float32)
            decoded = np.zeros(128)
            if round_and_encode(values, bit_count, np.zeros(512, np.uint8), decoded):
                np.testing.assert_array_equal(decoded, values)
            else:
                assert not (bit_count == 24 and 2.0**-80 <= scale <= 2.0**80)
