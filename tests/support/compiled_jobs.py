"""Jobs that train a model of `architectures` for two steps and a partial one."""

from shardembed.config.loader import load_job
from tests.support import architectures
from tests.support.jobs import write_job
from tests.support.rankers import WIDTH

BATCH_SIZE, MICRO_BATCH_SIZE = 96, 24


def get_job_options(name, loss_name=None, max_length=4, execution="compiled", **model_options):
    table = {"num_embeddings": 50, "embedding_dim": WIDTH, "initializer_scale": 0.5}
    tables = [table | {"name": each} for each in ("user", "item", "history")]
    tables[-1] |= {"pooling": "none", "max_length": max_length}
    model = {"factory": f"{architectures.__name__}:{name}", "execution": execution} | model_options
    if loss_name:
        model |= {"loss": f"{architectures.__name__}:{loss_name}", "raw_outputs": []}
    return {
        "tables": tables,
        "model": model,
        "data": {"sample_weight": "weight"},
        "training": {
            "batch_size": BATCH_SIZE,
            "micro_batch_size": MICRO_BATCH_SIZE,
            "micro_batch_order": "consecutive",
        },
        "optimizer": {kind: {"name": "sgd", "lr": 1.0} for kind in ("sparse", "dense")},
        "sample_counts": (2 * BATCH_SIZE + MICRO_BATCH_SIZE + 5,),
    }


def create_ranker_job(directory, *arguments, **options):
    return load_job(write_job(directory, **get_job_options(*arguments, **options)))
