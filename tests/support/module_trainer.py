"""Trains a module with SGD in plain float64 PyTorch, from the documented mathematics."""

import torch
from torch.nn import functional


class PlainEmbeddings:
    """The features `user` and `item` are summed, and `history` is a sequence."""

    def __init__(self, tables, samples, max_length):
        self._tables, self._max_length = tables, max_length
        self._bags = {name: samples[name].to_pylist() for name in tables}

    def __getitem__(self, name):
        return torch.stack([self._tables[name][bag].sum(0) for bag in self._bags[name]])

    def get_padded(self):
        return torch.cat([self["user"], self["item"]], 1)

    def get_lengths(self, name):
        return torch.tensor(list(map(len, self._bags[name])))

    def get_bags(self):
        is_present = torch.stack([self.get_lengths(name) > 0 for name in ("user", "item")])
        features, samples = is_present.nonzero(as_tuple=True)
        return torch.stack([self["user"], self["item"]])[features, samples], samples, features

    def get_sequence(self, name):
        lengths, table = self.get_lengths(name), self._tables[name]
        mask = torch.arange(self._max_length or max(1, lengths.max())) < lengths[:, None]
        vectors = table.new_zeros(*mask.shape, table.shape[1])
        vectors[mask] = table[[row for bag in self._bags[name] for row in bag]]
        return vectors, mask

    def get_unpadded_sequence(self, name):
        vectors, mask = self.get_sequence(name)
        return vectors[mask], *mask.nonzero(as_tuple=True)


def compute_loss_sum(module, loss_function, embeddings, samples):
    dense_0, dense_1, labels, weights = (
        torch.tensor(samples[name].to_pylist(), dtype=torch.float64)
        for name in ("dense_0", "dense_1", "label", "weight")
    )
    outputs = module(torch.stack([dense_0, dense_1], 1), embeddings)
    outputs = outputs if isinstance(outputs, dict) else {"label": outputs}
    outputs["label"] = logits = outputs["label"].flatten()
    if loss_function:
        return loss_function(outputs, {"label": labels}) @ weights
    return functional.binary_cross_entropy_with_logits(logits, labels, weights, reduction="sum")


def run_step(module, loss_function, tables, samples, micro_batch_size, max_length):
    """Update `module` and `tables` with a learning rate of 1, and return the mean loss."""
    initial = {name: buffer.clone() for name, buffer in module.named_buffers()}
    results, loss_sum = [], 0.0
    for start in range(0, len(samples), micro_batch_size):
        part = samples.slice(start, micro_batch_size)
        loss = compute_loss_sum(
            module, loss_function, PlainEmbeddings(tables, part, max_length), part
        )
        loss.backward()
        loss_sum += loss.item()
        results.append({name: buffer.clone() for name, buffer in module.named_buffers()})
        for name, buffer in module.named_buffers():
            buffer.data = initial[name].clone()
    for name, buffer in module.named_buffers():
        buffer.data = (sum(each[name] for each in results) / len(results)).to(buffer.dtype)
    for tensor in (*module.parameters(), *tables.values()):
        if tensor.grad is not None:
            tensor.data -= tensor.grad / len(samples)
            tensor.grad = None
    return loss_sum / len(samples)
