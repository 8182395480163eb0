import numpy as np
import pytest
import torch

from shardembed.models.products import fast_products
from shardembed.models.products.fast_products import (
    FastProducts,
    ProductLayout,
    draw_operands,
    find_chain_length,
    is_kernel_faster,
    multiply_in_kernel,
    multiply_in_pytorch,
)
from tests.support.models import compute_gradients, create_runner, draw_micro_batch


@pytest.fixture
def replace_products():
    replacements = []
    find_chain_length.cache_clear()

    def replace():
        replacements.append(FastProducts())
        return replacements[-1].chain_lengths

    yield replace
    replacements.clear()
    find_chain_length.cache_clear()


def test_model_keeps_the_bits_of_pytorch(tmp_path, replace_products):
    tables = [{"name": name, "num_embeddings": 5, "embedding_dim": 201} for name in "ab"]
    model = {"name": "dcn_v2", "cross_rank": 70, "hidden_sizes": [256, 333]}
    runner = create_runner(tmp_path, tables=tables, model=model)
    inputs = draw_micro_batch(runner, 64)
    expected = [np.asarray(each).tobytes() for each in compute_gradients(runner, *inputs)]
    chain_lengths = replace_products()
    for _ in range(2):
        actual = compute_gradients(runner, *inputs)
        assert [np.asarray(each).tobytes() for each in actual] == expected
    assert len(chain_lengths) >= 9


@pytest.mark.skipif(not is_kernel_faster(), reason="The order is that of MKL on AMD processors.")
@pytest.mark.parametrize("depth", [64, 256, 3341])
def test_kernel_has_the_order_of_mkl(depth):
    torch.set_num_threads(1)
    assert find_chain_length(ProductLayout((64, depth, 512), (depth, 1, 1, depth), True))


def test_one_different_output_keeps_pytorch(monkeypatch, replace_products):
    def multiply_with_other_corner(*operands):
        output = multiply_in_kernel(192, *operands)
        output[-1, -1] = torch.nextafter(output[-1, -1], torch.tensor(torch.inf))
        return output

    layout = ProductLayout((64, 400, 64), (400, 1, 64, 1), False)
    monkeypatch.setattr(fast_products, "multiply_in_pytorch", multiply_with_other_corner)
    replace_products()
    operands, generator_state = draw_operands(layout, 9), torch.get_rng_state()
    for _ in range(2):
        assert torch.mm(*operands[1:]).equal(multiply_with_other_corner(*operands))
    assert torch.get_rng_state().equal(generator_state)


def test_other_products_and_errors_are_those_of_pytorch(replace_products):
    replace_products()
    bias, left, right = draw_operands(ProductLayout((128, 128, 128), (128, 1, 128, 1), True), 0)
    for _ in range(2):
        for addend, scales in ((bias, {"alpha": 2}), (bias, {"beta": 0}), (left, {})):
            expected = multiply_in_pytorch(addend, left, right, **scales)
            assert torch.addmm(addend, left, right, **scales).equal(expected)
        assert (left.double() @ right.double()).dtype == torch.float64
        with pytest.raises(RuntimeError, match="cannot be multiplied"):
            torch.mm(left, right[1:])


def test_later_layouts_are_compared_after_repeated_use(monkeypatch, replace_products):
    monkeypatch.setattr(fast_products, "IMMEDIATE_LAYOUT_COUNT", 1)
    monkeypatch.setattr(fast_products, "MAX_LAYOUT_COUNT", 2)
    chain_lengths = replace_products()
    for use_count in range(1, fast_products.MIN_USE_COUNT + 2):
        for row_count in (128, 129, 130):
            torch.ones(row_count, 128).mm(torch.ones(128, 128))
        expected = [128, 129] if use_count >= fast_products.MIN_USE_COUNT else [128]
        assert [layout.shape[0] for layout in chain_lengths] == expected
