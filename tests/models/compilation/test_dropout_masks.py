import pytest
import torch

from shardembed.models.programs.dropout import draw_mask


@pytest.mark.parametrize("skipped_count", [0, 1, 2, 623, 624, 625])
def test_masks_and_later_numbers_equal_those_of_pytorch(skipped_count):
    def draw_all(draw):
        torch.manual_seed(skipped_count)
        results = [torch.rand(skipped_count)]
        for index, count in enumerate([0, 1, 311, 312, 0, 313, 624, 5000, 1]):
            results += [draw([count, 1], 0.05 + 0.1 * index), torch.rand(index % 2)]
        return [each.tolist() for each in (*results, torch.randn(700))]

    with torch.random.fork_rng(devices=[]):
        expected = draw_all(lambda shape, p: torch.empty(shape, dtype=torch.bool).bernoulli_(p))
        assert draw_all(draw_mask) == expected
