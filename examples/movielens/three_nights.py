"""Train on three nights of ratings. The second adds a table, and the third has corrupted labels.

The input is the file that convert.py writes.
"""

import argparse
from pathlib import Path

import msgspec
import pyarrow.compute as pc
import pyarrow.parquet as pq

import shardembed
from shardembed.errors import QualityGateError

# The range of each file, in percent of the ratings.
FILE_RANGES = {"night_1": (0, 40), "night_2": (40, 60), "night_3": (60, 80), "eval": (80, 100)}


def write_files(ratings_path: Path, directory: Path) -> None:
    ratings = pq.read_table(ratings_path)
    for name, (start, stop) in FILE_RANGES.items():
        rows = ratings[len(ratings) * start // 100 : len(ratings) * stop // 100]
        if name == "night_3":
            rows = rows.drop_columns("liked").append_column("liked", pc.invert(rows["liked"]))
        pq.write_table(rows, directory / f"{name}.parquet")


def train_night(night: int, directory: Path) -> None:
    overrides = [
        f"data.train={directory}/night_{night}.parquet",
        f"data.eval={directory}/eval.parquet",
        *([f"warm_start.path={directory}/model"] if night > 1 else []),
    ]
    job = shardembed.load_job(Path(__file__).with_name("nightly.toml"), overrides)
    if night == 1:
        job = msgspec.structs.replace(job, tables=job.tables[:-1])
    try:
        summary = shardembed.train(
            job, hosts=2, state_dir=directory / f"state_{night}", output=directory / "model"
        )
        verdict = "Published."
    except QualityGateError as error:
        summary, verdict = error.summary, str(error)
    print(f"Night {night}: {verdict}", *summary.get("warm_start_report", ()), sep="\n  ")
    for key in ("warm_start_metrics", "eval_metrics"):
        if metrics := summary.get(key):
            print(f"  {key}:", *(f"{name} {value:.4f}" for name, value in metrics["liked"].items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ratings_path", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    directory = arguments.output_directory.absolute()
    directory.mkdir(parents=True, exist_ok=True)
    write_files(arguments.ratings_path, directory)
    for night in (1, 2, 3):
        train_night(night, directory)


if __name__ == "__main__":
    main()
