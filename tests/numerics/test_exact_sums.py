"""Every order and grouping of float32 addends gives the bits of `math.fsum`."""

import math

import numba
import numpy as np
import pytest

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.exchange.dense.frames import encode_dense_rows, get_frame_capacity
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.exchange.sums.messages import (
    CAPACITY_EXCEEDED,
    Encoding,
    encode_sums,
    locate_vectors,
)
from shardembed.exchange.sums.sources import finish_gradient_sum, open_sources
from shardembed.jit import simd
from shardembed.numerics.codec import MAX_TERM_COUNT, allocate_scratch
from shardembed.numerics.dense_sums import DenseSums, add_dense_values, round_dense_sums
from shardembed.numerics.expansions import compute_max_term_count
from shardembed.numerics.gradients import FeatureArrays, round_vector_gradients
from shardembed.system.arena import Scope
from shardembed.training.dense.dense_sums import create_shared_sums
from tests.support.checkpoints import get_shared_arena

CASE_COUNT = 1000
# The widest span is the float32 range, subnormal values included.
EXPONENT_SPANS = (0, 10, 28, 32, 60, 120, 275)
DISTRIBUTIONS = ("normal", "cancelling", "powers_of_two", "sparse")
NO_REFERENCES = np.empty(0, np.int64)
GUARD_BYTE = 0xA5


@pytest.fixture
def scope():
    with Scope(get_shared_arena()) as scope:
        yield scope


def draw_addends(rng, shape, exponent_shape, exponent_span, distribution):
    """Powers of two produce ties, and cancelling addends leave only the smallest terms."""
    min_exponent = rng.integers(-149, 127 - exponent_span)
    values = rng.normal(size=shape).clip(-3.4, 3.4)
    if distribution == "powers_of_two":
        values = np.sign(values)
    if distribution == "sparse":
        values *= rng.random(shape) < 0.3  # Also produces -0.0.
    exponents = min_exponent + rng.integers(exponent_span + 1, size=exponent_shape)
    addends = np.ldexp(values, exponents).astype(np.float32)
    return np.concatenate([addends, -addends[2:]]) if distribution == "cancelling" else addends


def draw_case(rng, shape, exponent_shape):
    options = (rng.choice(EXPONENT_SPANS), rng.choice(DISTRIBUTIONS))
    return draw_addends(rng, shape, exponent_shape, *options)


def compute_expected_sums(addends):
    return np.array([math.fsum(column) + 0.0 for column in addends.T.tolist()])


def get_references(vectors):
    """Return references with the base address 0."""
    return (vectors.ctypes.data + vectors.strides[0] * np.arange(len(vectors))) << HEADER_BITS


def group_sources(keys, references, width):
    """Return the distinct `keys`, and for each the sum of its `references` in their given order."""
    order = np.argsort(keys, kind="stable")
    starts = np.flatnonzero(np.diff(keys[order], prepend=-1, append=-1)).astype(np.int32)
    widths, targets = np.full(len(starts) - 1, width, np.int16), 2 * width * np.arange(len(starts))
    return keys[order[starts[:-1]]], SumList(starts, references[order], widths, targets)


def encode_message(sum_list, encoding):
    """Return a message, and the references to its vectors."""
    count, scratch = len(sum_list.widths), allocate_scratch(int(sum_list.widths[0]))
    work = (0, scratch.ctypes.data, sum_list, NO_REFERENCES, 0, count)
    capacity = 2 * count + 4 * int(sum_list.targets[-1])
    while True:
        message = np.full(capacity + 256, GUARD_BYTE, np.uint8)
        byte_count = encode_sums(*work, message.ctypes.data, capacity, encoding)
        assert (message[capacity:] == GUARD_BYTE).all()
        if byte_count != CAPACITY_EXCEEDED:
            break
        capacity += capacity // 3
    references = np.empty(count, np.int64)
    assert locate_vectors(0, message.ctypes.data, byte_count, sum_list.widths, references, True)
    return message, references


@numba.njit
def finish_sums(sum_list, scratch, output):
    sources = open_sources(np.int64(0), sum_list, sum_list.sources, len(output))
    for index in range(len(output)):
        start, stop = np.int64(sum_list.starts[index]), np.int64(sum_list.starts[index + 1])
        arguments = (sources, start, stop, output.shape[1], simd.get_address(scratch))
        if output.shape[1] == simd.WIDE_LANE_COUNT:
            finish_gradient_sum(simd.get_wide_lanes(), *arguments)
        else:
            finish_gradient_sum(simd.get_narrow_lanes(), *arguments)
        for column in range(output.shape[1]):
            output[index, column] = scratch[column]


def reduce_randomly(rng, keys, references, width):
    """Sum on up to three levels of randomly assigned hosts, with a message after each level."""
    messages = []
    for _ in range(rng.integers(4)):
        hosts, parts = rng.integers(rng.integers(1, 9), size=len(keys)), []
        for host in np.unique(hosts):
            indices = rng.permutation(np.flatnonzero(hosts == host))
            host_keys, sum_list = group_sources(keys[indices], references[indices], width)
            encoding = Encoding(bool(rng.integers(2)), int(rng.choice([4, 8, 24])), 0, True)
            message, host_references = encode_message(sum_list, encoding)
            messages.append(message)
            parts.append((host_keys, host_references))
        keys, references = map(np.concatenate, zip(*parts, strict=True))
    order = rng.permutation(len(keys))
    keys, sum_list = group_sources(keys[order], references[order], width)
    output = np.empty((len(keys), width))
    finish_sums(sum_list, allocate_scratch(width), output)
    return output


def test_row_sums_equal_fsum():
    for seed in range(CASE_COUNT):
        rng = np.random.default_rng(seed)
        count, width = rng.integers(1, 100), int(rng.choice([1, 4, 16, 24, 128, 160]))
        addends = draw_case(rng, (count, width), (count, 1))
        bit_count = int(rng.choice([4, 8, 16, 24, 28]))
        features = FeatureArrays(np.array([0]), np.array([width]), np.array([False]), bit_count)
        offsets = np.arange(len(addends) + 1, dtype=np.int32)
        assert round_vector_gradients(addends.ravel(), offsets, len(addends), features)
        # Each bag has row 0, and each other row with a lower probability.
        bags, rows = np.nonzero(rng.random((len(addends), 4)) < [1, 0.5, 0.1, 0.02])
        expected = [compute_expected_sums(addends[bags[rows == row]]) for row in np.unique(rows)]
        for _ in range(3):
            actual = reduce_randomly(rng, rows, get_references(addends)[bags], width)
            assert actual.tobytes() == np.array(expected).tobytes(), seed


@pytest.mark.parametrize("count", [1, 2, 3, 64, 65])
def test_wide_sums_at_the_limits_of_one_and_two_terms_equal_fsum(count):
    rng, width = np.random.default_rng(count), simd.WIDE_LANE_COUNT
    for span in [*range(42, 58), *range(88, 110)]:
        for smallest in (1, 3, 2**22 + 1):
            # Adding the smallest addend twice makes a first rounding error visible.
            values = [smallest, *[(2**23 - 1) * 2.0 ** (span - 23)] * count, smallest, smallest]
            addends = np.float32(values)[:, None].repeat(width, axis=1)
            for _ in range(4):
                keys = np.zeros(len(addends), np.int64)
                actual = reduce_randomly(rng, keys, get_references(addends), width)
                assert actual[0].tobytes() == compute_expected_sums(addends).tobytes(), span


def sum_on_hosts(rng, addends, host_count, scope):
    row_count, references = -(-addends.shape[1] // DENSE_ROW_WIDTH), []
    hosts = rng.integers(host_count, size=len(addends))
    for host in range(host_count):
        host_sums = create_shared_sums(scope, row_count, len(addends))
        host_sums.terms[1:] = np.nan  # Their contents are undefined.
        for values in rng.permutation(addends[hosts == host]):
            assert add_dense_values(values, host_sums.get_accumulator(), 0)
        if rng.integers(2):  # As for a deferred tensor.
            shared_sums, host_sums = host_sums, DenseSums.create_zeros(row_count, len(addends))
            shared_sums.move_rows(0, row_count, host_sums, 0)
            assert not (shared_sums.terms[0].any() or shared_sums.spill_counts.any())
        work = (host_sums.get_accumulator(), 0, row_count)
        address = scope.create_array(np.uint8, get_frame_capacity(*work)).ctypes.data
        byte_count = encode_dense_rows(*work, address, bool(rng.integers(2)))
        assert byte_count <= get_frame_capacity(*work)
        references.append(np.empty(row_count, np.int64))
        widths = np.full(row_count, DENSE_ROW_WIDTH, np.int16)
        assert locate_vectors(0, address, byte_count, widths, references[-1], True)
    rows = np.tile(np.arange(row_count), host_count)
    return reduce_randomly(rng, rows, np.concatenate(references), DENSE_ROW_WIDTH)


def sum_in_one_process(addends, addend_count):
    dense_sums = DenseSums.create_zeros(-(-addends.shape[1] // DENSE_ROW_WIDTH), addend_count)
    for values in addends:
        assert add_dense_values(values, dense_sums.get_accumulator(), 0)
    return round_dense_sums(dense_sums)


def test_dense_sums_equal_fsum(scope):
    for seed in range(CASE_COUNT):
        rng = np.random.default_rng(seed)
        shape = (rng.integers(1, 100), rng.integers(1, 400))
        addends = draw_case(rng, shape, shape)
        expected = compute_expected_sums(addends).tobytes()
        for actual in (
            sum_in_one_process(addends, len(addends)),
            sum_on_hosts(rng, addends, rng.integers(1, 9), scope),
        ):
            assert actual.ravel()[: shape[1]].tobytes() == expected, seed
        scope.free()


@pytest.mark.parametrize("half_spacing", [2.0**-53, -(2.0**-54), 3 * 2.0**-53])
@pytest.mark.parametrize("remainder", [0, 2.0**-149, -(2.0**-149)])
def test_smallest_addend_breaks_a_tie(half_spacing, remainder):
    rng, addends = np.random.default_rng(0), np.float32([[1], [half_spacing], [remainder]])
    for _ in range(50):
        actual = reduce_randomly(rng, np.zeros(3, np.int64), get_references(addends), 1)
        assert actual.tobytes() == compute_expected_sums(addends).tobytes()


def test_million_addends_over_the_float32_range():
    rng, count = np.random.default_rng(0), 2**20
    addends = draw_addends(rng, (count, 4), (count, 4), EXPONENT_SPANS[-1], "normal")
    actual = reduce_randomly(rng, np.zeros(count, np.int64), get_references(addends), 4)
    assert actual.tobytes() == compute_expected_sums(addends).tobytes()


def test_term_count_is_bounded_and_an_excess_is_an_error():
    assert compute_max_term_count(2**31) <= MAX_TERM_COUNT
    addends = np.float32([[2.0**exponent] for exponent in range(127, -150, -55)])
    assert len(addends) == compute_max_term_count(len(addends)) == compute_max_term_count(63)
    cancelling_addends = np.concatenate([addends, -addends[:-1]])
    assert sum_in_one_process(cancelling_addends, 63)[0, 0] == addends[-1, 0]
    with pytest.raises(AssertionError, match="exceeds max_term_count"):
        sum_in_one_process(addends, len(addends) - 1)


@pytest.mark.parametrize("value", [np.inf, -np.inf, np.nan])
@pytest.mark.parametrize("index", [0, 7])
@pytest.mark.parametrize("width", [16, 128])
def test_non_finite_addend_is_reported_and_affects_one_element(value, index, width):
    rng, dense_sums = np.random.default_rng(0), DenseSums.create_zeros(1, 20)
    addends = draw_addends(rng, (20, width), (20, width), EXPONENT_SPANS[-1], "normal")
    addends[index, 0] = value
    are_finite = [add_dense_values(values, dense_sums.get_accumulator(), 0) for values in addends]
    assert are_finite.index(False) == index
    actual = reduce_randomly(rng, np.zeros(20, np.int64), get_references(addends), width)[0]
    assert not np.isfinite(actual[0])
    assert actual[1:].tobytes() == compute_expected_sums(addends[:, 1:]).tobytes()
