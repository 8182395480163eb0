"""Append a day of synthetic logs to a Delta table, train on it and update a server, three times.

pip install 'shardembed[delta]'
python examples/delta_din/three_nights.py NEW_DIRECTORY
"""

import argparse
import json
import runpy
import subprocess
import sys
from pathlib import Path

import deltalake
import numpy as np
import pyarrow as pa

import shardembed

JOB_PATH = Path(__file__).with_name("job.toml")
DAYS = ("2027-01-01", "2027-01-02", "2027-01-03")
ITEM_COUNT = 300
ITEM_PRICES = np.random.default_rng(0).lognormal(2.7, 0.7, ITEM_COUNT)
ITEM_LOGITS = np.random.default_rng(1).normal(-1.5, 1, ITEM_COUNT)


def draw_log(day_index: int, row_count: int) -> pa.Table:
    """Each day brings new items and users. The log keeps half of the rows without a click."""
    rng, rows = np.random.default_rng(day_index), []
    while len(rows) < row_count:
        item, *history = rng.integers(20 * day_index, 20 * day_index + 260, rng.integers(1, 12))
        logit = ITEM_LOGITS[item] - ITEM_PRICES[item] / 50
        click = rng.random() < 1 / (1 + np.exp(-logit))
        if click or rng.random() < 0.5:
            ages = np.sort(rng.exponential(48, len(history)))[::-1]
            events = [
                {"item": f"sku-{each}", "price": ITEM_PRICES[each], "age_hours": age}
                for each, age in zip(history, ages, strict=True)
            ]
            rows.append(
                {
                    "dt": DAYS[day_index],
                    "user": f"user-{rng.integers(3000) + 100 * day_index}",
                    "country": ["DE", "FR", "PL"][rng.integers(3)],
                    "item": f"sku-{item}",
                    "price": ITEM_PRICES[item] if rng.random() < 0.95 else None,
                    "history": events,
                    "click": bool(click),
                    "purchase": bool(click and rng.random() < 5 / (5 + ITEM_PRICES[item])),
                }
            )
    return pa.Table.from_pylist(rows)


def run_command(*arguments: object) -> str:
    command = [sys.executable, "-m", "shardembed", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rows", type=int, default=20_000, help="per day")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    table_directory, model_directory, server = directory / "clicks", directory / "model", None
    for index, day in enumerate(DAYS):
        log = draw_log(index, arguments.rows)
        deltalake.write_deltalake(table_directory, log, mode="append", partition_by=["dt"])
        settings = [f"data.train.url={table_directory}", f"data.train.filter=dt = '{day}'"]
        settings += [f"warm_start.path={model_directory}"] if index else []
        output = run_command(
            *("train", JOB_PATH, "--hosts", 2, "--workers-per-host", 1),
            *("--state-dir", directory / f"state-{day}", "--output", model_directory),
            *(f"--set={setting}" for setting in [*settings, f"training.run_name={day}"]),
        )
        serving_directory = directory / f"serving-{day}"
        run_command("export-serving", model_directory, "--output", serving_directory)
        if server is None:
            loader = runpy.run_path(str(serving_directory / "serving_model.py"))
            server = loader["ServingModel"](serving_directory)
        else:
            server.apply_update(serving_directory)
        request = log[:200].drop_columns(["dt", "click", "purchase"]).to_pydict()
        expected = np.asarray(shardembed.load_model(model_directory).predict(request))
        metrics = json.loads(output.splitlines()[-1])["eval_metrics"]["click"]
        difference = float(abs(server.predict(request).numpy() - expected).max())
        report = {"day": day, "auc": metrics["auc"], "calibration": metrics["calibration"]}
        print(json.dumps(report | {"serving_difference": difference}), flush=True)


if __name__ == "__main__":
    main()
