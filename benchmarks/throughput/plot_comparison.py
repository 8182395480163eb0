"""Plot each run of docs/performance.csv as a multiple of TorchRec's median in the same case.

Usage: python -m benchmarks.throughput.plot_comparison docs/performance.csv docs/performance.svg
"""

import csv
import statistics
import sys
from pathlib import Path

import matplotlib.pyplot as plt


def parse_rates(text: str) -> list[float]:
    return [float(rate) for rate in text.split()]


def main() -> None:
    cases = list(csv.DictReader(Path(sys.argv[1]).read_text().splitlines()))[::-1]
    figure, axes = plt.subplots(figsize=(8, 1.2 + 0.35 * len(cases)), layout="constrained")
    for index, case in enumerate(cases):
        torchrec_rate = statistics.median(parse_rates(case["torchrec"]))
        ratios = [rate / torchrec_rate for rate in parse_rates(case["shardembed"])]
        bar = axes.barh(index, statistics.median(ratios), color="#8db4d9")
        (runs,) = axes.plot(ratios, [index] * len(ratios), "k.")
        (target,) = axes.plot(float(case["target"]), index, "|", color="#c0392b", markersize=14)
    axes.axvline(1, color="gray", linewidth=0.8)
    axes.set_yticks(range(len(cases)), [case["case"] for case in cases])
    axes.set_xlabel("Committed samples per second, relative to tuned TorchRec")
    figure.legend(
        [bar, runs, target], ["median", "run", "target"], loc="outside upper right", ncols=3
    )
    figure.savefig(sys.argv[2], metadata={"Date": None} if sys.argv[2].endswith(".svg") else None)


if __name__ == "__main__":
    main()
