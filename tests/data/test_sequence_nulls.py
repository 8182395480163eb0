"""An element of a sequence that means no lookup keeps its index."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import torch

from shardembed import load_model, train
from shardembed.data.batch import concatenate_batches, permute_batch, slice_batch
from shardembed.data.decoding.decode import decode_table
from shardembed.data.formats.page_decoder import MIN_ROW_COUNT
from shardembed.data.reading.extents import InputReader
from shardembed.errors import InvalidInputError
from shardembed.export.inference.requests import RequestDecoder
from shardembed.export.serving.serving_model import ServingModel
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.jobs import create_job
from tests.support.samples import list_bags, read_split

BRANDS = [[7, None, None], [None, None, 7], [None, 7], [], [5, 6, None, 7], [5, None, None, None]]
MODEL_SOURCE = """
import torch

class Model(torch.nn.Module):
    def __init__(self, spec):
        super().__init__()
        self.output = torch.nn.Linear(4, 1)

    def forward(self, dense, embeddings):
        items, _ = embeddings.get_sequence("items")
        brands, mask = embeddings.get_sequence("brands")
        vectors, samples, positions = embeddings.get_unpadded_sequence("brands")
        hidden = (torch.stack([items, brands]).prod(0) + items * mask[:, :, None]).sum(1)
        return self.output(hidden.index_add(0, samples, vectors * positions[:, None]))
"""


def create_sequence_job(directory, data=None, **settings):
    table = {"name": "brands", "num_embeddings": 10, "embedding_dim": 4, "pooling": "none"}
    return create_job(
        directory,
        tables=[table | {"max_length": 3} | settings],
        data=data or {},
        training={"batch_size": 1000},
        sample_counts=(1,),
        dense_feature_count=0,
        eval_sample_count=0,
    )


def list_sequences(batch, field="ids"):
    """Return the sequences of the only feature, with None for each element without a lookup."""
    offsets, masks, _ = batch.sequence_masks
    bags = list_bags(batch, field=field)
    sequences = [
        [bag.pop(0) if is_id else None for is_id in mask]
        for bag, mask in zip(bags, np.split(masks, offsets[1:-1]), strict=True)
    ]
    assert not any(bags)
    return sequences


def replace_nulls(lists, marker, convert=int):
    return [[marker if each is None else convert(each) for each in values] for values in lists]


@pytest.mark.parametrize("max_length", [None, 3])
@pytest.mark.parametrize(
    ("marker", "convert"),
    [(None, int), (0, int), (99, int), (float("nan"), float), ("", str), ("NULL", str)],
)
def test_request_keeps_indices(tmp_path, marker, convert, max_length):
    data = {"sequence_nulls": "keep"}
    job = create_sequence_job(tmp_path, data, padding_idx=0, max_length=max_length)
    decoder = RequestDecoder(job)
    (batch,) = decoder.decode_request({"brands": [*replace_nulls(BRANDS, marker, convert), None]})
    assert list_sequences(batch) == [*(each[-(max_length or 9) :] for each in BRANDS), []]
    assert decoder.unseen_id_count == (9 if marker == 99 else 0)


@pytest.mark.parametrize("marker", [None, 0])
def test_large_parquet_row_group_keeps_indices(tmp_path, monkeypatch, marker):
    job = create_sequence_job(tmp_path, {"sequence_nulls": "keep"}, padding_idx=0)
    brands = BRANDS * (MIN_ROW_COUNT // len(BRANDS) + 1)
    samples = pa.table({"brands": replace_nulls(brands, marker), "label": [0] * len(brands)})
    pq.write_table(samples, tmp_path / "train/part-00000.parquet")
    if marker == 0:  # The page decoder must read it.
        monkeypatch.delattr(InputReader, "read_raw_rows")
    assert list_sequences(read_split(job)) == [each[-3:] for each in brands]


@pytest.mark.parametrize("template", ["{}", "[{}]"])
@pytest.mark.parametrize(
    ("separator", "marker"), [("|", ""), (",", "None"), ("\t", ""), ("\x1f", ""), (" ", "nan")]
)
def test_text_keeps_indices_of_ids_and_weights(tmp_path, separator, marker, template):
    data = {"train": "samples.csv", "list_separator": separator}
    job = create_sequence_job(tmp_path, data, features={"brands": {"weight_column": "weights"}})
    cells = [template.format(separator.join(each)) for each in replace_nulls(BRANDS, marker, str)]
    samples = pa.table({"brands": cells, "weights": cells, "label": [0] * len(cells)})
    pyarrow.csv.write_csv(samples, tmp_path / "samples.csv")
    mixed_cells = [*cells[:-1], BRANDS[-1]]
    (request,) = RequestDecoder(job).decode_request({"brands": mixed_cells, "weights": mixed_cells})
    expected = [each[-3:] for each in BRANDS]
    for batch in (read_split(job), request):
        assert list_sequences(batch) == list_sequences(batch, "id_weights") == expected


def test_masks_follow_their_samples(tmp_path):
    job = create_sequence_job(tmp_path, max_length=None)
    batch = decode_table(job, pa.table({"brands": BRANDS}), has_labels=False)
    order = np.array([4, 0, 5, 3, 1, 2])
    parts = [slice_batch(permute_batch(batch, order), 1, 5), slice_batch(batch, 4, 6)]
    expected = [BRANDS[index] for index in (0, 5, 3, 1, 4, 5)]
    assert list_sequences(concatenate_batches(parts)) == expected


def test_padding_that_displaces_ids_requires_a_declaration(tmp_path):
    def decode_brands(brands, sequence_nulls=None):
        job = create_sequence_job(tmp_path, {"sequence_nulls": sequence_nulls}, padding_idx=0)
        return decode_table(job, pa.table({"brands": [brands]}), has_labels=False)

    with pytest.raises(InvalidInputError, match=r"""'brands'.*data.sequence_nulls = "drop" """):
        decode_brands([5, 6, 0, 0])
    assert list_bags(decode_brands([5, 6, 0, 0], "drop")) == [[5, 6]]
    assert list_sequences(decode_brands([5, 6, 0, 0], "keep")) == [[6, None, None]]
    assert list_sequences(decode_brands([5, 6, 0])) == [[5, 6, None]]
    assert list_sequences(decode_brands([0, 0, 5, 6])) == [[None, 5, 6]]


@pytest.mark.parametrize(("max_length", "sequence_nulls"), [(None, None), (3, None), (3, "drop")])
def test_training_and_scoring_align_parallel_sequences(tmp_path, max_length, sequence_nulls):
    items = [list(range(1, len(each) + 1)) for each in BRANDS]
    labels = [None, *([1, 0] * 45)[1:]]  # The invalid row becomes a placeholder.
    table = {"name": ["items", "brands"], "num_embeddings": 10, "embedding_dim": 4}
    (tmp_path / "history_model.py").write_text(MODEL_SOURCE)
    job = create_job(
        tmp_path,
        tables=[table | {"pooling": "none", "max_length": max_length, "initializer_scale": 1.0}],
        train_data=[{"items": items * 15, "brands": BRANDS * 15, "label": labels}],
        data={"shuffle": True, "max_invalid_rows": 1, "sequence_nulls": sequence_nulls},
        model={"factory": "history_model:Model"},
        dense_feature_count=0,
        eval_sample_count=0,
    )
    digest = run_reference(job, tmp_path / "model")["model_digest"]
    if max_length is None:
        summary = train(job, hosts=2, workers_per_host=1, state_dir=tmp_path / "state")
        assert summary["model_digest"] == digest

    model = load_model(tmp_path / "model")
    item_rows, brand_rows = (model.read_rows(name, np.arange(10)) for name in ("items", "brands"))
    hidden = np.zeros((len(BRANDS), 4), np.float32)
    for sample, brands in enumerate(BRANDS):
        brands = list(filter(None, brands)) if sequence_nulls == "drop" else brands
        kept = slice(-(max_length or 9), None)
        for index, (item, brand) in enumerate(zip(items[sample][kept], brands[kept], strict=False)):
            if brand is not None:
                hidden[sample] += item_rows[item] * (brand_rows[brand] + 1)
                hidden[sample] += index * brand_rows[brand]
    state = model.dense_module.state_dict()
    logits = torch.from_numpy(hidden) @ state["output.weight"][0] + state["output.bias"]
    write_serving_export(tmp_path / "model", tmp_path / "serving", "float32")
    for scorer in (model, ServingModel(tmp_path / "serving")):
        scores = scorer.predict({"items": items, "brands": BRANDS})
        np.testing.assert_allclose(scores, logits.sigmoid(), atol=1e-5)
