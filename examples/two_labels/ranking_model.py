"""Click and purchase prediction with attention from the candidate item over the user's history."""

import torch
from torch import Tensor, nn
from torch.nn.functional import binary_cross_entropy_with_logits

from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.specification import ModelSpec

PURCHASE_LOSS_WEIGHT = 2.0


class RankingModel(nn.Module):
    def __init__(self, spec: ModelSpec, hidden_size: int, dropout: float) -> None:
        super().__init__()
        width = spec.get_feature("item_id").embedding_dim
        self.query = nn.Linear(width, width)
        self.position_bias = nn.Parameter(torch.zeros(spec.get_feature("history").max_length))
        self.dense_normalization = nn.BatchNorm1d(spec.dense_feature_count)
        self.input_layer = nn.Linear(spec.dense_feature_count + 2 * width, hidden_size)
        # One matrix per feature: a new feature adds a tensor and changes no shape, so a warm start
        # loads all others.
        self.projections = nn.ModuleDict(
            {
                feature.name: nn.Linear(feature.embedding_dim, hidden_size, bias=False)
                for feature in spec.features
                if feature.pooling != "none"
            }
        )
        self.activation = nn.Sequential(nn.ReLU(), nn.Dropout(dropout))
        self.heads = nn.ModuleDict({name: nn.Linear(hidden_size, 1) for name in spec.label_names})

    def forward(self, dense: Tensor, embeddings: EmbeddingBatch) -> dict[str, Tensor]:
        item = embeddings["item_id"]
        history, mask = embeddings.get_sequence("history")
        scores = (history * self.query(item)[:, None]).sum(2) + self.position_bias
        # A finite fill value keeps the softmax of an empty history finite. Its vectors are zeros.
        attention = scores.masked_fill(~mask, -1e9).softmax(1)
        interest = (attention[:, :, None] * history).sum(1)
        inputs = torch.cat([self.dense_normalization(dense), interest, interest * item], dim=1)
        hidden = self.input_layer(inputs)
        for name, projection in self.projections.items():
            hidden = hidden + projection(embeddings[name])
        hidden = self.activation(hidden)
        similarity = (interest * item).sum(1, keepdim=True)
        return {name: head(hidden) + similarity for name, head in self.heads.items()}


def compute_loss(outputs: dict[str, Tensor], labels: dict[str, Tensor]) -> Tensor:
    """Return the loss of each sample. The trainer applies sample weights and takes the mean."""
    click, purchase = (
        binary_cross_entropy_with_logits(outputs[name], labels[name], reduction="none")
        for name in ("click", "purchase")
    )
    return click + PURCHASE_LOSS_WEIGHT * purchase
