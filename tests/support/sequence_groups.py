"""Jobs with `[[data.sequences]]`, models that read them, and their inputs in plain PyTorch."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from torch import nn

from shardembed.config.loader import load_job
from tests.support.jobs import write_job_file

MAX_LENGTH, WIDTH, ROW_COUNT = 5, 8, 30
BATCH_SIZE, MICRO_BATCH_SIZE = 48, 12
FIELDS = ("item", "category", "dwell", "price")
ID_NAMES, NUMBER_NAMES = ("history.item", "history.category"), ("history.dwell", "history.price")


def draw_rows(row_count, seed=0):
    """A fifth of the fields are null. Each request has three samples."""
    rng, rows = np.random.default_rng(seed), []

    def draw_element():
        values = (*rng.integers(ROW_COUNT, size=2).tolist(), *rng.normal(size=2).tolist())
        return {x: None if rng.random() < 0.2 else y for x, y in zip(FIELDS, values, strict=True)}

    for index in range(row_count):
        if index % 3 == 0:
            history = [draw_element() for _ in range(rng.integers(2 * MAX_LENGTH))]
            history = history or [None, []][rng.integers(2)]
        user, label = int(rng.integers(ROW_COUNT)), int(rng.integers(2))
        rows.append({"user": user, "history": history, "request": index // 3, "label": label})
    return rows


def list_field(row, name):
    return [each[name.removeprefix("history.")] for each in row["history"] or ()]


def pad_field(rows, name):
    """Return float64 [rows, MAX_LENGTH], with NaN for nulls and padding."""
    matrix = np.full((len(rows), MAX_LENGTH), np.nan)
    for target, row in zip(matrix, rows, strict=True):
        values = list_field(row, name)[-MAX_LENGTH:]
        target[: len(values)] = np.array(values, float)
    return matrix


def write_group_job(directory, model="PaddedModel", execution="traced", group=(), **data):
    table = {"num_embeddings": ROW_COUNT, "embedding_dim": WIDTH, "initializer_scale": 0.5}
    entry = {"name": "history", "max_length": MAX_LENGTH}
    entry |= {"features": ID_NAMES, "dense_features": NUMBER_NAMES} | dict(group)
    directory.mkdir(exist_ok=True)
    for name, row_count in (("train", 2 * BATCH_SIZE + 17), ("eval", 31)):
        samples = pa.Table.from_pylist(draw_rows(row_count, len(name)))
        pq.write_table(samples, directory / f"{name}.parquet", row_group_size=40)
    document = {
        "data": {"train": "train.parquet", "eval": "eval.parquet", "sequences": [entry]} | data,
        "training": {"batch_size": BATCH_SIZE, "micro_batch_size": MICRO_BATCH_SIZE},
        "model": {"factory": f"{__name__}:{model}", "execution": execution},
        "optimizer": {kind: {"name": "sgd", "lr": 1.0} for kind in ("sparse", "dense")},
        # The tables have another order than the group's features.
        "tables": [table | {"name": name} for name in (*ID_NAMES[::-1], "user")],
    }
    return write_job_file(directory / "job.toml", document)


def create_group_job(directory, *arguments, overrides=(), **options):
    return load_job(write_group_job(directory, *arguments, **options), overrides)


class PaddedModel(nn.Module):
    def __init__(self, spec):
        super().__init__()
        group = spec.get_sequence_group("history")
        self.encoder = nn.Linear(spec.get_sequence_width("history") + len(group.dense_features), 8)
        self.output = nn.Linear(8 + WIDTH, 1)

    def encode_history(self, embeddings):
        vectors, dense, mask, lengths = embeddings.get_sequence_group("history")
        dwell, has_dwell = embeddings.get_dense_sequence("history.dwell")
        weights = mask * torch.arange(1, MAX_LENGTH + 1) * (1 + has_dwell + dwell) / 9
        elements = self.encoder(torch.cat([vectors, dense], 2)).tanh()
        return (elements * weights[:, :, None]).sum(1) / (1 + lengths[:, None])

    def forward(self, dense, embeddings):
        return self.output(torch.cat([self.encode_history(embeddings), embeddings["user"]], 1))


class BranchingModel(PaddedModel):
    """A branch on the sample count makes the tracer replay the graph with other sizes."""

    def encode_history(self, embeddings):
        history = super().encode_history(embeddings)
        return history if len(history) > 3 else history.clone()


class UnpaddedModel(PaddedModel):
    def encode_history(self, embeddings):
        vectors, dense, samples, positions = embeddings.get_unpadded_sequence_group("history")
        elements = self.encoder(torch.cat([vectors, dense], 1)).tanh() / (1 + positions[:, None])
        return elements.new_zeros(embeddings.sample_count, 8).index_add(0, samples, elements)


class SharedModel(PaddedModel):
    def encode_history(self, embeddings):
        first_indices, request_indices = embeddings.get_requests()
        vectors, dense, mask, _ = embeddings.get_sequence_group("history")
        elements = self.encoder(torch.cat([vectors, dense], 2)[first_indices]).tanh()
        return (elements * mask[first_indices, :, None]).sum(1)[request_indices]


class PlainEmbeddings:
    """The same calls for Python rows and float64 `tables`."""

    def __init__(self, tables, rows, id_names=ID_NAMES, number_names=NUMBER_NAMES):
        self.tables, self.rows, self.sample_count = tables, rows, len(rows)
        self.id_names, self.number_names = id_names, number_names

    def __getitem__(self, name):
        return self.tables[name][[row[name] for row in self.rows]]

    def get_requests(self):
        return torch.arange(self.sample_count), torch.arange(self.sample_count)

    def get_dense_sequence(self, name):
        values = torch.tensor(pad_field(self.rows, name))
        return values.nan_to_num(), ~values.isnan()

    def get_sequence_group(self, _):
        vectors = [torch.zeros(self.sample_count, MAX_LENGTH, 0).double()]
        for name in self.id_names:
            ids, is_id = self.get_dense_sequence(name)
            vectors.append(self.tables[name][ids.long()] * is_id[:, :, None])
        dense = torch.stack([self.get_dense_sequence(name)[0] for name in self.number_names], 2)
        lengths = torch.tensor([min(len(row["history"] or ()), MAX_LENGTH) for row in self.rows])
        return torch.cat(vectors, 2), dense, torch.arange(MAX_LENGTH) < lengths[:, None], lengths

    def get_unpadded_sequence_group(self, name):
        vectors, dense, mask, _ = self.get_sequence_group(name)
        return vectors[mask], dense[mask], *torch.where(mask)
