"""Draw the weak-scaling plot.

Usage:
  python -m benchmarks.multihost.plot_scaling journal/design/scaling.csv journal/design/scaling.svg
"""

import csv
import itertools
import sys
from pathlib import Path

from matplotlib.figure import Figure

LINE_STYLES = {"Link roofline": "k:", "Planner's prediction": "C1s--", "Measured": "C0o-"}


def compute_rates(run: dict[str, float]) -> tuple[float, float, float]:
    """Return samples per second in the order of LINE_STYLES."""
    return (
        1000 * run["hosts"] * run["link_mb_per_second"] / run["exchange_kb_per_sample"],
        run["batch_size"] / run["predicted_step_seconds"],
        run["batch_size"] / run["step_seconds"],
    )


def main() -> None:
    rows = csv.DictReader(Path(sys.argv[1]).read_text().splitlines())
    runs = [{name: float(value) for name, value in row.items()} for row in rows]
    groups = [list(group) for _, group in itertools.groupby(runs, lambda run: run["cores"])]
    figure = Figure((9, 3.6), layout="constrained")
    for axes, group in zip(figure.subplots(1, len(groups), sharey=True), groups, strict=True):
        host_counts = [int(run["hosts"]) for run in group]
        series = zip(*map(compute_rates, group), strict=True)
        for (label, style), rates in zip(LINE_STYLES.items(), series, strict=True):
            axes.loglog(host_counts, rates, style, label=label)
        axes.set_xticks(host_counts, map(str, host_counts))
        axes.set_xticks([], minor=True)
        axes.set_yticks([10_000, 20_000, 50_000, 100_000])
        axes.yaxis.set_major_formatter("{x:,.0f}")
        axes.tick_params(which="minor", labelleft=False)
        sample_count = group[0]["batch_size"] / host_counts[0]
        title = f"{group[0]['cores']:.0f}-core hosts, {sample_count:.0f} samples per host and step"
        axes.set(title=title, xlabel="Hosts")
    figure.axes[0].set_ylabel("Samples per second")
    figure.axes[0].legend()
    figure.savefig(sys.argv[2])


if __name__ == "__main__":
    main()
