"""Compiles or loads the kernels of a server, so that no request waits for them."""

import functools

import numpy as np
import pyarrow as pa

from shardembed.config.job import DataConfig, Job, TableConfig
from shardembed.config.transforms import Transform
from shardembed.data.batch import remove_missing_rows, slice_batch
from shardembed.export.inference.requests import RequestDecoder
from shardembed.export.serving.loaded_keys import find_loaded_rows
from shardembed.export.serving.loaded_tables import FLOAT16_VALUES, locate_rows
from shardembed.export.serving.program_inputs import NO_GRADIENTS
from shardembed.jit.compilation import load_kernel
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.specification import ModelSpec
from shardembed.models.vectors import PooledVectors, ReusableBuffer
from shardembed.numerics.gradients import build_feature_arrays
from shardembed.numerics.pooling import pool_rows


@functools.cache
def load_serving_kernels() -> None:
    table = TableConfig(name="id", num_embeddings=1, embedding_dim=1, hash=True, pooling="mean")
    transforms = (Transform(name="x", boundaries=(0,)), Transform(name="id", cross=("id", "id")))
    data = DataConfig(
        train=(), dense_features=("x",), dense_transform="signed_log1p", transforms=transforms
    )
    job = Job(data=data, tables=(table,))
    request = pa.concat_tables([pa.table({"id": [" a"], "x": [1.0]})] * 2)
    (batch,) = RequestDecoder(job).decode_request(request)
    batch, vectors = slice_batch(batch, 0, 1), np.zeros(1, np.float32)
    load_kernel(locate_rows, batch.ids[:, None], batch.ids, batch.ids, FLOAT16_VALUES, vectors)
    load_kernel(find_loaded_rows, batch.ids[:, None], batch.ids, batch.ids)
    batch = remove_missing_rows(job, batch)
    features = build_feature_arrays(job)
    load_kernel(pool_rows, batch.ids, batch.offsets, 1, features, vectors, batch.ids)
    pooled = PooledVectors(ModelSpec(job), batch, vectors, NO_GRADIENTS, ReusableBuffer())
    EmbeddingBatch(pooled).get_padded()
