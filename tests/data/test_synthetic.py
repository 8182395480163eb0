import numpy as np
import pytest

from shardembed.config.loader import load_job
from shardembed.data.generator.synthetic import generate_workload
from shardembed.data.generator.workloads import WORKLOADS
from shardembed.errors import InvalidJobError
from tests.support.samples import convert_to_lists, read_split

# Tables and lookups per sample.
SHAPES = {
    "marketplace": (600, 300),
    "uniform": (600, 300),
    "multihot": (26, 214),
    "mixed": (80, 130),
    "long_bags": (24, 928),
    "low_skew": (100, 82),
    "narrow": (160, 154),
    "tapered": (120, 199),
    "requests": (78, 240),
    "demo": (10, 13.8),
}


def generate_batch(name, directory, **options):
    job = load_job(generate_workload(name, directory, files=1, **options))
    return job, read_split(job)


@pytest.mark.parametrize("name", WORKLOADS)
def test_shape_at_four_billion_rows(tmp_path, name):
    job, batch = generate_batch(name, tmp_path, rows=4 * 10**9, samples_per_file=1000)
    table_count, lookup_count = SHAPES[name]
    assert (len(job.tables), batch.sample_count) == (table_count, 1000)
    assert sum(table.num_embeddings for table in job.tables) == pytest.approx(4e9, rel=0.001)
    assert len(batch.ids) / 1000 == pytest.approx(lookup_count, rel=0.04)
    assert 0.1 < batch.labels.mean() < 0.9


@pytest.mark.parametrize(
    ("name", "rows", "expected"), [("marketplace", 16 * 10**6, 0.4), ("low_skew", 10**6, 0.02)]
)
def test_share_of_lookups_on_the_hottest_rows(tmp_path, name, rows, expected):
    job, batch = generate_batch(name, tmp_path, rows=rows, samples_per_file=8192)
    counts = [
        np.unique_counts(ids).counts for ids in np.split(batch.ids, batch.offsets[8192:-1:8192])
    ]
    hot_row_count = sum(table.num_embeddings for table in job.tables) // 1000
    share = np.sort(np.concatenate(counts))[-hot_row_count:].sum() / len(batch.ids)
    assert share == pytest.approx(expected, abs=0.01)


def test_sorted_ids_put_the_most_frequent_first(tmp_path):
    for sorted_ids in (False, True):
        _, batch = generate_batch("demo", tmp_path, samples_per_file=4000, sorted_ids=sorted_ids)
        assert (np.bincount(batch.ids[:4000]).argmax() == 0) == sorted_ids


def test_output_depends_only_on_the_seed(tmp_path):
    first, second, other = (
        convert_to_lists(generate_batch("demo", tmp_path, samples_per_file=50, seed=seed)[1])
        for seed in (1, 1, 2)
    )
    assert first == second != other


def test_files_of_an_earlier_larger_workload_are_refused(tmp_path):
    generate_workload("demo", tmp_path, files=2, samples_per_file=5)
    with pytest.raises(InvalidJobError, match="part-00001"):
        generate_workload("demo", tmp_path, files=1, samples_per_file=5)
