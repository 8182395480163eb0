"""A job that is retrained each night on new samples of one distribution."""

import json
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference
from tests.support.jobs import write_job_file

ITEM_COUNT = 40
ITEM_LOGITS = np.random.default_rng(0).normal(-1, 1.5, ITEM_COUNT)
ITEM_TABLE = {"name": "item", "num_embeddings": ITEM_COUNT, "embedding_dim": 8}
CITY_TABLE = {"name": "city", "num_embeddings": 9, "embedding_dim": 8}
MODEL_SOURCE = """
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as cross_entropy

class Model(nn.Module):
    def __init__(self, spec):
        super().__init__()
        width = spec.padded_width + spec.dense_feature_count
        layers = (nn.Linear(width, 16), nn.ReLU(), nn.Linear(16, spec.label_count))
        self.layers = nn.Sequential(*layers)
        self.label_names = spec.label_names

    def forward(self, dense, embeddings):
        logits = self.layers(torch.cat([embeddings.get_padded(), dense], 1))
        outputs = dict(zip(self.label_names, logits.unbind(1)))
        outputs["penalty"] = 1e-3 * logits.square().sum(1)
        if self.training:
            outputs["training_penalty"] = outputs["penalty"]
        return outputs

def compute_masked_loss(outputs, labels):
    click, purchase = (
        cross_entropy(outputs[name], labels[name], reduction="none") for name in labels
    )
    return click + labels["label"] * purchase + outputs.get("penalty", 0)

def compute_training_loss(outputs, labels):
    loss = cross_entropy(outputs["label"], labels["label"], reduction="none")
    return loss + outputs["training_penalty"]

def compute_squared_error(outputs, labels):
    return (outputs["seconds"] - labels["seconds"]) ** 2
"""


def declare_metrics(*names):
    """Return an [export] section for names such as "auc of purchase|label" or "module:function"."""
    entries = []
    for name in names:
        subject, _, mask = name.partition("|")
        metric, _, label = subject.partition(" of ")
        entry = {"label": label, "metric": metric} if label else {"function": subject}
        entries.append(entry | {"mask": mask or None})
    return {"gate_metrics": entries}


LOG_LOSS_GATE = declare_metrics("log_loss of label")
AUC_GATE = declare_metrics("auc of label")
MASKED_GATE = declare_metrics("log_loss of label", "log_loss of purchase|label")


def draw_columns(rng, sample_count):
    item, price = rng.integers(0, ITEM_COUNT, sample_count), rng.uniform(0, 6, sample_count)
    logits = ITEM_LOGITS[item] + 0.4 * (3 - price)
    label = (rng.random(sample_count) < 1 / (1 + np.exp(-logits))).astype(np.int8)
    return {
        "item": item,
        "city": item % 9,
        "price": price,
        "label": label,
        "purchase": label * (rng.random(sample_count) < 0.15 + 0.7 * (item % 2)).astype(np.int8),
        "seconds": logits + rng.standard_normal(sample_count),
    }


class JobSequence:
    """Writes the files of one night after another. All nights share the output `model`."""

    def __init__(self, directory, **sections):
        """`sections` update the job file of every night."""
        self.directory = Path(directory)
        self.output_directory = self.directory / "model"
        self.sections = sections
        self.night_count = 0
        self._rng = np.random.default_rng(1)
        (self.directory / "nightly_model.py").write_text(MODEL_SOURCE)

    def write_job(self, corrupt=None, corrupts_holdout=True, sample_count=6000, **sections):
        """`corrupt` maps column names to functions of their values. Return the job file's path."""
        name = f"night-{self.night_count}"
        for split, count in (("train", sample_count), ("eval", 3000)):
            columns = draw_columns(self._rng, count)
            if corrupt and (split == "train" or corrupts_holdout):
                columns |= {key: function(columns[key]) for key, function in corrupt.items()}
            pq.write_table(pa.table(columns), self.directory / f"{name}-{split}.parquet")
        document = {
            "data": {split: f"{name}-{split}.parquet" for split in ("train", "eval")},
            "training": {"batch_size": 128},
            "model": {"name": "mlp", "hidden_sizes": [16]},
            "optimizer": {"sparse": {"lr": 0.1}, "dense": {"name": "adam", "lr": 0.01}},
            "warm_start": {"path": "model"} if self.night_count else None,
        }
        document["data"]["dense_features"] = ["price"]
        for key, value in (*self.sections.items(), *sections.items()):
            is_section = isinstance(value, dict) and document.get(key)
            document[key] = document[key] | value if is_section else value
        if "factory" in document["model"]:
            document["model"] |= {"name": None, "hidden_sizes": None}
        self.night_count += 1
        return write_job_file(self.directory / f"{name}.toml", {"tables": [ITEM_TABLE]} | document)

    def run_job(self, job_path, *overrides):
        return run_reference(load_job(job_path, overrides), self.output_directory)

    def run_night(self, *arguments, **options):
        return self.run_job(self.write_job(*arguments, **options))

    def read_published_digest(self):
        index = json.loads((self.output_directory / "model.json").read_text())
        return index["summary"]["model_digest"]
