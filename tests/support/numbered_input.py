"""Input files whose column `item` numbers the rows, so that a test can tell which were read."""

import gzip

import pyarrow as pa
import pyarrow.csv as arrow_csv
import pyarrow.parquet as pq

from shardembed.config.loader import load_job
from tests.support.jobs import write_job_file


def encode_items(items, extension="parquet", **options):
    """Parquet files with the same IDs in another order have the same size and footer."""
    table, stream = pa.table({"label": [1] * len(items), "item": items}), pa.BufferOutputStream()
    if extension == "parquet":
        pq.write_table(table, stream, compression="none", use_dictionary=False, **options)
    else:
        arrow_csv.write_csv(table, stream)
    content = stream.getvalue().to_pybytes()
    return gzip.compress(content, mtime=0) if extension.endswith(".gz") else content


def write_files(directory, files):
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


def create_item_job(directory, train, *overrides, **data):
    document = {
        "data": {"train": train, "shuffle": False, **data},
        "training": {"batch_size": 1024},
        "model": {"name": "mlp", "hidden_sizes": [4]},
        "tables": [{"name": "item", "num_embeddings": 100_000, "embedding_dim": 4}],
    }
    return load_job(write_job_file(directory / "job.toml", document), overrides)
