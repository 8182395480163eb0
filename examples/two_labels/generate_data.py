"""Write two nights of synthetic logs to `data/`, next to this file."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

USER_COUNT = 1000
CATEGORY_COUNT = 8
DEVICES = np.array(["phone", "tablet", "desktop"])
MAX_HISTORY_LENGTH = 12
SAMPLE_COUNTS = {"train": 40_000, "eval": 10_000}
ITEM_COUNTS = {"night_1": 400, "night_2": 480}


def draw_labels(rng: np.random.Generator, logits: np.ndarray) -> np.ndarray:
    return rng.logistic(size=len(logits)) < logits


def draw_samples(rng: np.random.Generator, count: int, item_count: int) -> pa.Table:
    """Users click items in the category of their session, which only the history reveals."""

    def draw_items(categories: np.ndarray) -> np.ndarray:
        ranks = rng.integers(item_count // CATEGORY_COUNT, size=len(categories))
        return ranks * CATEGORY_COUNT + categories

    categories, other_categories = rng.integers(CATEGORY_COUNT, size=(2, count))
    items = draw_items(np.where(rng.random(count) < 0.4, categories, other_categories))
    lengths = rng.integers(MAX_HISTORY_LENGTH + 1, size=count)
    history = draw_items(np.repeat(categories, lengths))
    users = rng.integers(USER_COUNT, size=count)
    devices = rng.integers(len(DEVICES), size=count)
    prices = rng.lognormal(3, 0.5, count)
    is_relevant = items % CATEGORY_COUNT == categories
    clicks = draw_labels(rng, 3.0 * is_relevant + 0.5 * np.sin(users) + devices - 3)
    purchases = clicks & draw_labels(rng, np.cos(items) - prices / 30)
    return pa.table(
        {
            "user_id": users,
            "item_id": items,
            "history": pa.ListArray.from_arrays(np.append(0, lengths.cumsum()), history),
            "device": DEVICES[devices],
            "price": prices,
            "click": clicks,
            "purchase": purchases,
            "weight": rng.uniform(0.5, 1.5, count),
        }
    )


def main() -> None:
    rng = np.random.default_rng(0)
    for night, item_count in ITEM_COUNTS.items():
        directory = Path(__file__).parent / "data" / night
        directory.mkdir(parents=True, exist_ok=True)
        for split, count in SAMPLE_COUNTS.items():
            samples = draw_samples(rng, count, item_count)
            pq.write_table(samples, directory / f"{split}.parquet", row_group_size=4096)


if __name__ == "__main__":
    main()
