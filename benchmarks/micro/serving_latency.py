"""The start of `ServingModel` and of `load_model`, and the time of one request to each.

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

REQUEST_COUNTS = {1: 101, 100: 21, 4096: 3}  # By the rows of a request.


def load_serving_model(directory):
    return runpy.run_path(f"{directory}/serving_model.py")["ServingModel"](directory)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("model", "serving", "samples"):
        parser.add_argument(name)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    samples, models = pq.read_table(arguments.samples).combine_chunks(), {}
    for name, load in (("serving", load_serving_model), ("model", load_model)):
        start_time = time.monotonic()
        models[name] = load(getattr(arguments, name))
        models[name].predict(samples[:1])
        print(f"{name}: first score after {time.monotonic() - start_time:.1f} s")
    for row_count, request_count in REQUEST_COUNTS.items():
        table = samples[:row_count]
        for kind, request in (("Arrow", table), ("lists", table.to_pydict())):
            seconds = {name: [] for name in models}
            for _ in range(request_count):
                for name, model in models.items():
                    call = functools.partial(model.predict, request)
                    seconds[name].append(timeit.timeit(call, number=1))
            medians = {name: round(1000 * statistics.median(x), 2) for name, x in seconds.items()}
            print(f"{row_count} rows as {kind}, median ms: {medians}")


if __name__ == "__main__":
    main()
