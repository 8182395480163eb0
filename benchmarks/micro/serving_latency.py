"""The time of `ServingModel.predict` and of `ExportedModel.predict` for one request.

Usage: python -m benchmarks.micro.serving_latency MODEL SERVING_EXPORT PARQUET_FILE
"""

import argparse
import functools
import runpy
import statistics
import time
import timeit

import pyarrow.parquet as pq
import torch

from shardembed import load_model


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("model", "serving", "samples"):
        parser.add_argument(name)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    start_time = time.monotonic()
    loader = runpy.run_path(f"{arguments.serving}/serving_model.py")
    models = {"serving": loader["ServingModel"](arguments.serving)}
    print(f"start of the server: {time.monotonic() - start_time:.1f} s")
    models["predict"] = load_model(arguments.model)
    for row_count in (1, 500):
        request = pq.read_table(arguments.samples)[:row_count].to_pydict()
        seconds = {name: [] for name in models}
        for _ in range(21):
            for name, model in models.items():
                call = functools.partial(model.predict, request)
                seconds[name].append(timeit.timeit(call, number=1))
        medians = {name: round(1000 * statistics.median(each), 2) for name, each in seconds.items()}
        print(f"{row_count} rows, median ms: {medians}")


if __name__ == "__main__":
    main()
