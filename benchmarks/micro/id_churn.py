"""Print the AUC of hashed and dynamic tables after nightly warm starts on IDs that change.

python -m benchmarks.micro.id_churn DIRECTORY [--nights 7 28] [--seeds 1 2 3] [--variants ...]

Each day replaces a share of the live users (64-bit integers) and items (strings) by new IDs with
independent latent factors. A night's model is scored on the following day. The variant `exact` has
a row for every ID that will ever exist. `hash_L` and `dynamic_L` have the live IDs divided by L as
their rows, and `dynamic_L_T` has the admission threshold T.
"""

import argparse
import json
import logging
import shutil
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from shardembed.config.loader import load_job
from shardembed.reference.trainer import run_reference

# The live IDs, the Zipf exponent, and the standard deviation of an ID's bias.
FEATURES = {"user": (100_000, 0.8, 0.6), "item": (50_000, 1.0, 0.7)}
CATEGORY_COUNT, LATENT_DIM, ROWS_PER_DAY, CHURN_FRACTION = 200, 4, 400_000, 0.05
JOB_TEMPLATE = """
seed = {seed}
data = {{ train = "unset", dense_features = ["price"] }}
training = {{ batch_size = 2048, micro_batch_size = 512 }}
model = {{ name = "deepfm", hidden_sizes = [64, 32] }}
export = {{ keep_count = 1, max_log_loss_increase = "off" }}
optimizer.sparse.lr = 0.02
table_defaults.embedding_dim = 16
[[tables]]
name = "category"
num_embeddings = 200
"""


def count_ids(live_count, day_count):
    return live_count + int(live_count * CHURN_FRACTION) * day_count


def write_days(directory, seed, day_count):
    rng, days = np.random.default_rng(seed), [{} for _ in range(day_count)]
    biases, factors = {}, {}
    for name, (live_count, exponent, scale) in FEATURES.items():
        id_count, new_count = count_ids(live_count, day_count), int(live_count * CHURN_FRACTION)
        biases[name] = rng.normal(0, scale, id_count)
        factors[name] = rng.normal(0, 0.5, (id_count, LATENT_DIM))
        ids = rng.integers(0, 2**64, id_count, np.uint64)
        ids = pa.array([f"sku-{value:016x}" for value in ids] if name == "item" else ids)
        weights, live_indices = np.arange(1, live_count + 1) ** -exponent, np.arange(live_count)
        for day_index, day in enumerate(days):
            indices = live_indices[rng.choice(live_count, ROWS_PER_DAY, p=weights / weights.sum())]
            day[f"{name}_index"], day[f"{name}_id"] = indices, ids.take(indices)
            new_indices = count_ids(live_count, day_index) + np.arange(new_count)
            live_indices[rng.choice(live_count, new_count, replace=False)] = new_indices
    categories = rng.integers(0, CATEGORY_COUNT, len(biases["item"]))
    biases["category"] = rng.normal(0, 0.4, CATEGORY_COUNT)
    directory.mkdir(parents=True)
    for day_index, day in enumerate(days):
        users, items = day["user_index"], day["item_index"]
        day["category"], day["price"] = categories[items], np.float32(rng.normal(size=len(items)))
        logits = -2.6 + biases["user"][users] + biases["item"][items] - 0.3 * day["price"]
        logits += biases["category"][day["category"]]
        logits += (factors["user"][users] * factors["item"][items]).sum(axis=1)
        day["label"] = (rng.random(len(items)) < 1 / (1 + np.exp(-logits))).astype(np.int8)
        pq.write_table(pa.table(day), directory / f"{day_index}.parquet", row_group_size=32768)


def format_tables(variant, day_count):
    kind, load, threshold = (*variant.split("_"), "1", "1")[:3]
    for name, (live_count, _, _) in FEATURES.items():
        yield f'[[tables]]\nname = "{name}"\n'
        if kind == "exact":
            yield f'feature_names = ["{name}_index"]\n'
            yield f"num_embeddings = {count_ids(live_count, day_count)}\n"
        else:
            yield f'feature_names = ["{name}_id"]\n'
            yield f"num_embeddings = {int(live_count / float(load))}\n"
            yield f"{kind} = true\nadmission_threshold = {threshold}\n"


def train_nights(directory, seed, variant, scored_nights):
    """Return the AUC after each of `scored_nights`."""
    logging.disable()
    path, aucs = directory / f"{variant}.toml", []
    tables = format_tables(variant, max(scored_nights) + 1)
    path.write_text(JOB_TEMPLATE.format(seed=seed) + "".join(tables))
    for night in range(max(scored_nights)):
        overrides = [f"data.train={night}.parquet", *[f"warm_start.path={variant}"] * (night > 0)]
        overrides += [f"data.eval={night + 1}.parquet"] * (night + 1 in scored_nights)
        summary = run_reference(load_job(path, overrides), directory / variant)
        if night + 1 in scored_nights:
            aucs.append(summary["eval_auc"])
            result = {"seed": seed, "variant": variant, "nights": night + 1, "auc": aucs[-1]}
            print(json.dumps(result | {"tables": summary.get("dynamic_tables")}), flush=True)
    return aucs


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--nights", type=int, nargs="+", default=[7, 28])
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--variants", nargs="+", default=["hash_0.5", "dynamic_0.5"])
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    variants, nights, aucs = ["exact", *options.variants], sorted(options.nights), []
    with ProcessPoolExecutor(options.processes) as executor:
        for seed in options.seeds:
            write_days(directory := options.directory / f"seed-{seed}", seed, nights[-1] + 1)
            futures = [executor.submit(train_nights, directory, seed, x, nights) for x in variants]
            aucs.append([future.result() for future in futures])
            shutil.rmtree(directory)
    values = np.array(aucs)  # [seed, variant, night]
    values[:, 1:] -= values[:, :1]
    print("AUC, or its difference from that of exact: mean [minimum, maximum] over the seeds")
    for variant, by_night in zip(variants, values.transpose(1, 2, 0), strict=True):
        cells = (f"{x.mean():+.4f} [{x.min():+.4f}, {x.max():+.4f}]" for x in by_night)
        print(f"{variant:14}", *(f"{n} nights {x}" for n, x in zip(nights, cells, strict=True)))


if __name__ == "__main__":
    main()
