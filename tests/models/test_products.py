"""The bits of a product depend only on its values. NumPy computes the expected ones."""

import itertools
import math
import os
import subprocess
import sys

import numpy as np
import pytest
import torch

from shardembed.jit.addresses import allocate_aligned
from shardembed.models.kernels.tiles import HAS_BFLOAT16
from shardembed.models.products.gradients import OperandStore, ProductGradient
from shardembed.models.products.operators import multiply, multiply_each
from shardembed.numerics.dense_sums import DenseSums, round_dense_sums

SIZES = [1, 2, 5, 7, 16, 17, 33, 48, 49, 64, 80, 97, 130, 257, 301, 515]
PRECISIONS = [
    "float32",
    pytest.param("bfloat16", marks=pytest.mark.skipif(not HAS_BFLOAT16, reason="No AVX512-BF16")),
]


def draw_view(rng, *shape):
    """Return a transposed, sliced or broadcast tensor, between NaNs that it must not read."""
    order, steps = rng.permutation(len(shape)), rng.choice([1, 1, 1, 1, 1, 2], len(shape))
    stored_shape = [shape[axis] * steps[axis] + 2 * rng.integers(2) for axis in order]
    tensor = torch.full(stored_shape, math.nan).permute(*np.argsort(order))
    tensor = tensor[tuple(slice(0, n * step, step) for n, step in zip(shape, steps, strict=True))]
    tensor.copy_(torch.from_numpy(rng.normal(size=shape)))
    return (
        tensor.narrow(rng.integers(len(shape)), 0, 1).expand(shape)
        if rng.random() < 0.1
        else tensor
    )


def compute_chains(left, right, bias):
    """Add chains of 256 fused multiply-adds. An extended float holds each product exactly."""
    left, right = (each.numpy().astype(np.longdouble) for each in (left, right))
    total = np.zeros((*left.shape[:-1], right.shape[-1]), np.float32)
    total += 0 if bias is None else bias.numpy()
    for start in range(0, left.shape[-1], 256):
        chain = np.zeros_like(total)
        for index in range(start, min(start + 256, left.shape[-1])):
            chain = (chain + left[..., index, None] * right[..., None, index, :]).astype(np.float32)
        total += chain
    return total


def draw_operands(seed):
    rng = np.random.default_rng(seed)
    batch = rng.integers(1, 4, seed % 3).tolist()
    rows, depth, columns = rng.choice(SIZES[:12] if batch else SIZES, 3).tolist()
    bias = draw_view(rng, columns) if rng.random() < 0.5 else None
    return draw_view(rng, *batch, rows, depth), draw_view(rng, *batch, depth, columns), bias


@pytest.mark.parametrize("seeds", np.arange(120).reshape(4, -1).tolist())
def test_product_has_the_bits_of_its_chains(seeds):
    for seed in seeds:
        operands = draw_operands(seed)
        np.testing.assert_array_equal(multiply(*operands), compute_chains(*operands), str(seed))


@pytest.mark.parametrize("precision", PRECISIONS)
def test_large_product_is_close_to_float64_and_independent_of_its_layout(precision):
    rng = np.random.default_rng(0)
    shapes = [(700, 1100, 200), (100, 2100, 1030), (2100, 70, 90), *rng.choice(SIZES, (40, 3))]
    for rows, depth, columns in shapes:
        left, right = draw_view(rng, rows, depth), draw_view(rng, depth, columns)
        product, dtype = multiply(left, right, None, precision), getattr(torch, precision)
        assert (product - left.to(dtype).double() @ right.to(dtype).double()).abs().max() < 1e-3
        assert product.equal(multiply(right.T, left.T, None, precision).T)
        parts = multiply_each(left.contiguous().split(50), right.T.contiguous().T, None, precision)
        assert product.equal(torch.cat(parts))
        assert not any(part.data_ptr() % 64 for part in parts)


@pytest.mark.parametrize("seed", range(24))
def test_skipped_padding_changes_no_bit(seed):
    """The rows of padding are equal in the forward pass, and zero in the backward pass."""
    rng, _ = np.random.default_rng(seed), torch.manual_seed(seed)
    length, width, output_width = rng.choice([3, 9, 40, 70]), *rng.choice(SIZES[:14], 2)
    mask = torch.tensor(np.arange(length) < rng.integers(0, length + 1, (9, 1))).reshape(-1, 1)
    inputs, weight = torch.randn(len(mask), width), torch.randn(width, output_width)
    inputs = torch.where(mask, inputs, inputs[:9].repeat_interleave(int(length), 0))
    gradients = torch.randn(len(mask), output_width) * mask
    for matrix, value in ((inputs, math.inf), (inputs, 1), (gradients, 1)):
        matrix[rng.integers(len(mask)), -1] = value  # A row may differ only in its last value.
    pairs = [(inputs, weight), (gradients, weight.T), (gradients.T, inputs), (inputs.T, gradients)]
    for left, right in pairs:
        bias = torch.randn(right.shape[1])
        with np.errstate(invalid="ignore"):
            expected = compute_chains(left, right, bias)
        np.testing.assert_array_equal(multiply(left, right, bias), expected)
        if HAS_BFLOAT16:  # Neither operand of these layouts has a contiguous slice to skip.
            unskipped = multiply(left.T.contiguous().T, right.T.contiguous().T, bias, "bfloat16")
            np.testing.assert_array_equal(multiply(left, right, bias, "bfloat16"), unskipped)


@pytest.mark.parametrize("seed", range(8))
def test_skipped_units_change_no_bit(seed):
    """A unit that is zero in all rows is skipped, unless one of its weights is not finite."""
    rng, _ = np.random.default_rng(seed), torch.manual_seed(seed)
    row_count, depth, width = (
        rng.choice([1, 7, 150]),
        rng.choice([5, 97, 515]),
        rng.choice([256, 301]),
    )
    left = torch.randn(row_count, depth).relu() * (torch.rand(depth) < seed / 8)
    right = torch.randn(width, depth).T if seed % 2 else torch.randn(depth, width)
    right[left.any(0).int().argmin(), -1] = math.inf
    with np.errstate(invalid="ignore"):
        np.testing.assert_array_equal(multiply(left, right), compute_chains(left, right, None))


def add_stored_rows(gradients, shape, sample_count, precision, boundaries):
    """Return whether all gradients are finite, and their rounded sum."""
    store = OperandStore([(3, 5), shape], sample_count, precision)
    memory = allocate_aligned(len(gradients) * store.micro_batch_bytes)
    memory.fill(255)
    for part, gradient in zip(memory.reshape(len(gradients), -1), gradients, strict=True):
        assert store.store_gradient(part, 1, gradient) == (gradient is not None)
    sums = DenseSums.create_zeros(math.prod(shape) // 128 + 2, len(gradients))
    flags = [
        store.add_rows(memory, 1, range(*rows), sums.get_accumulator(), 3 + rows[0] * shape[1])
        for rows in itertools.pairwise(boundaries)
    ]
    values = round_dense_sums(sums).ravel()
    assert not values[:3].any() and not values[3 + math.prod(shape) :].any()
    return all(flags), values[3:][: math.prod(shape)]


@pytest.mark.parametrize("precision", PRECISIONS)
@pytest.mark.parametrize("exponent_range", [1, 30])
def test_stored_products_have_the_exact_sum(precision, exponent_range):
    rng = np.random.default_rng(exponent_range)
    for shape in [(515, 70), (301, 257), (7, 256), *rng.choice(SIZES[:13], (14, 2)).tolist()]:
        sample_count, gradients = int(rng.choice([1, 7, 64, 100, 256])), [None]
        inactive_share = 0.9 * (shape[1] >= 256)
        for depth in [sample_count] * rng.integers(1, 11) + [rng.integers(1, sample_count + 1)]:
            left, right = (
                draw_view(rng, shape[0], max(depth, 1)),
                draw_view(rng, max(depth, 1), shape[1]),
            )
            left = left * 2.0 ** rng.integers(-exponent_range, exponent_range)
            left[rng.random(shape[0]) < inactive_share] = 0
            gradients.append(
                ProductGradient(left[:, :depth].numpy(), right[:depth].numpy(), precision)
            )
        boundaries = [0, *sorted(rng.integers(0, shape[0] + 1, 2).tolist()), shape[0]]
        is_finite, sums = add_stored_rows(gradients, shape, sample_count, precision, boundaries)
        addends = [
            multiply(*map(torch.tensor, x[:2]), None, precision).ravel() for x in gradients[1:]
        ]
        np.testing.assert_array_equal(gradients[1].compute_values(), addends[0])
        assert is_finite
        assert sums.tolist() == [math.fsum(each) for each in torch.stack(addends, 1).tolist()]


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30])
@pytest.mark.parametrize("position", [0, 2])
def test_stored_product_that_is_not_finite_is_reported(value, position):
    operands = np.ones((3, 2, 70, 70), np.float32)
    operands[position, :, 69, 69] = value
    gradients = [ProductGradient(*each) for each in operands]
    assert not add_stored_rows(gradients, (70, 70), 70, "float32", [0, 70])[0]


def test_inactive_units_do_not_hide_an_infinite_input():
    inputs = np.ones((8, 256), np.float32)
    inputs[3, 100] = math.inf
    gradients = [ProductGradient(np.zeros((20, 8), np.float32), inputs)]
    assert not add_stored_rows(gradients, (20, 256), 8, "float32", [0, 20])[0]


def test_empty_product_is_the_bias():
    bias = torch.arange(3.0)
    assert multiply(torch.ones(2, 0), torch.ones(0, 3), bias).equal(bias.expand(2, 3))
    assert multiply(torch.ones(2, 2, 0), torch.ones(2, 0, 3)).equal(torch.zeros(2, 2, 3))
    assert multiply(torch.ones(0, 2), torch.ones(2, 3), bias).shape == (0, 3)
    assert multiply(torch.ones(3, 2), torch.ones(2, 0)).shape == (3, 0)


def test_unequal_shapes_and_other_types_are_refused():
    for right in (torch.ones(3, 2), torch.ones(2, 2).double(), torch.ones(2, 2, 2)):
        with pytest.raises(ValueError, match="expected float32"):
            multiply(torch.ones(2, 2), right)


@pytest.mark.skipif("avx2" not in open("/proc/cpuinfo").read(), reason="No AVX2")  # noqa: SIM115
def test_avx2_has_the_same_bits():
    variables = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx,+avx2,+fma"}
    code = (
        f"import {__name__} as tests, shardembed.models.kernels.tiles as tiles\n"
        "assert not tiles.HAS_AVX512\n"
        "tests.test_product_has_the_bits_of_its_chains(range(40))\n"
        "[tests.test_skipped_units_change_no_bit(seed) for seed in range(8)]\n"
        "tests.test_stored_products_have_the_exact_sum('float32', 30)"
    )
    environment = os.environ | variables | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", code], env=environment, check=True)


def test_layouts_follow_the_target_of_the_kernels_and_not_the_host():
    """Hosts with and without AVX-512 share the cached kernels of this target."""
    code = "from shardembed.models.kernels import tiles\nassert not tiles.HAS_AVX512"
    environment = os.environ | {"NUMBA_CPU_NAME": "generic"}
    subprocess.run([sys.executable, "-c", code], env=environment, check=True)
