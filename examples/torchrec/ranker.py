"""The dense part of the TorchRec example, with the same tensor names."""

import torch


class Ranker(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.hidden = torch.nn.Linear(spec.padded_width, 32)
        self.output = torch.nn.Linear(32, 1)

    def forward(self, dense, embeddings):
        return self.output(self.hidden(embeddings.get_padded()).relu())
