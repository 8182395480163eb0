"""Train a small sharded TorchRec model, and save what `shardembed import-torchrec` needs.

Run it in an environment with torchrec and pyarrow:

    torchrun --nproc-per-node 2 --master-addr 127.0.0.1 train_with_torchrec.py OUTPUT_DIRECTORY

It writes `checkpoint/`, and `samples.parquet` with TorchRec's predictions for comparison.
"""

import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import torch
import torch.distributed as distributed
import torch.distributed.checkpoint as distributed_checkpoint
import torchrec
from torch.distributed.optim import _apply_optimizer_in_backward
from torchrec.distributed import DistributedModelParallel
from torchrec.optim.rowwise_adagrad import RowWiseAdagrad

BATCH_SIZE = 256
STEP_COUNT = 50
MAX_BAG_LENGTH = 3
FEATURE_ROW_COUNTS = {"user": 1000, "item": 5000, "history": 5000}


class Ranker(torch.nn.Module):
    def __init__(self):
        super().__init__()
        tables = [
            torchrec.EmbeddingBagConfig(
                name="user", num_embeddings=1000, embedding_dim=16, feature_names=["user"]
            ),
            torchrec.EmbeddingBagConfig(
                name="item",
                num_embeddings=5000,
                embedding_dim=32,
                feature_names=["item", "history"],
                pooling=torchrec.PoolingType.MEAN,
            ),
        ]
        self.sparse = torchrec.EmbeddingBagCollection(tables, device=torch.device("meta"))
        self.dense = torch.nn.ModuleDict(
            {"hidden": torch.nn.Linear(16 + 32 + 32, 32), "output": torch.nn.Linear(32, 1)}
        )

    def forward(self, features):
        pooled = self.sparse(features)
        inputs = torch.cat([pooled[name] for name in FEATURE_ROW_COUNTS], dim=1)
        return self.dense["output"](self.dense["hidden"](inputs).relu()).squeeze(1)


def draw_batch():
    """Return random bags, and labels that are 1 if the item bag has an even ID."""
    bags = {
        name: [torch.randint(row_count, (length,)) for length in lengths.tolist()]
        for name, row_count in FEATURE_ROW_COUNTS.items()
        for lengths in [torch.randint(MAX_BAG_LENGTH + 1, (BATCH_SIZE,))]
    }
    all_bags = [bag for feature_bags in bags.values() for bag in feature_bags]
    features = torchrec.KeyedJaggedTensor(
        keys=list(bags),
        values=torch.cat(all_bags),
        lengths=torch.tensor([len(bag) for bag in all_bags]),
    )
    return bags, features, torch.tensor([float((bag % 2 == 0).any()) for bag in bags["item"]])


def main(output_directory):
    distributed.init_process_group("gloo")
    torch.manual_seed(distributed.get_rank())
    ranker = Ranker()
    _apply_optimizer_in_backward(RowWiseAdagrad, ranker.sparse.parameters(), {"lr": 0.05})
    model = DistributedModelParallel(ranker, device=torch.device("cpu"))
    dense_optimizer = torch.optim.Adam(ranker.dense.parameters(), lr=0.01)
    for _ in range(STEP_COUNT):
        _, features, labels = draw_batch()
        dense_optimizer.zero_grad()
        torch.nn.functional.binary_cross_entropy_with_logits(model(features), labels).backward()
        dense_optimizer.step()

    state = {"model": model.state_dict(), "optimizer": model.fused_optimizer.state_dict()}
    distributed_checkpoint.save(state, checkpoint_id=output_directory / "checkpoint")

    bags, features, labels = draw_batch()
    with torch.no_grad():
        probabilities = model(features).sigmoid()
    if distributed.get_rank() == 0:
        columns = {name: [bag.tolist() for bag in column] for name, column in bags.items()}
        columns |= {"label": labels.numpy(), "torchrec_probability": probabilities.numpy()}
        pq.write_table(pa.table(columns), output_directory / "samples.parquet")
    distributed.destroy_process_group()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
