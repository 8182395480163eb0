"""The replacements of the operators of packed sequences have PyTorch's results."""

import pytest
import torch
from torch import nn
from torch.nn.utils.rnn import pack_padded_sequence, pad_packed_sequence
from torch.utils._pytree import tree_leaves

from shardembed.models.execution.packed_sequences import PaddedRecurrenceMode


@pytest.mark.parametrize("total_length", [None, 6, 9])
@pytest.mark.parametrize(
    ("layer_type", "options"),
    [
        (nn.GRU, {"num_layers": 2, "dropout": 0.5, "bidirectional": True}),
        (nn.LSTM, {"num_layers": 2, "bidirectional": True}),
        (nn.LSTM, {"proj_size": 2}),
        (nn.LSTM, {"proj_size": 2, "bias": False}),
        (nn.RNN, {"bias": False}),
        (nn.RNN, {"nonlinearity": "relu"}),
    ],
)
def test_results_and_gradients_equal_those_of_pytorch(layer_type, options, total_length):
    layer = layer_type(3, 4, **options).double()
    inputs = torch.randn(5, 6, 3, dtype=torch.float64, requires_grad=True)

    def compute_results():
        torch.manual_seed(0)
        packed, state = layer(pack_padded_sequence(inputs, [2, 5, 1, 5, 3], True, False))
        padded, lengths = pad_packed_sequence(packed, True, -1.0, total_length)
        loss = sum(each.sin().sum() for each in tree_leaves((padded, state)))
        gradients = torch.autograd.grad(loss, [inputs, *layer.parameters()])
        return tuple(packed), state, padded, lengths, gradients

    with PaddedRecurrenceMode():
        actual = compute_results()
    torch.testing.assert_close(actual, compute_results())


@pytest.mark.parametrize("lengths", [[3, 0], [1, 2], [4, 1]])
def test_invalid_lengths_are_rejected(lengths):
    with PaddedRecurrenceMode(), pytest.raises(RuntimeError, match="decreasing lengths"):
        pack_padded_sequence(torch.zeros(3, 2, 1), lengths)
