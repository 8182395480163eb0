"""The tables that compare.py prints."""

import dataclasses
import statistics
from collections.abc import Iterable

import rich.console
import rich.table

from benchmarks.throughput.cases import CASE_GROUPS, GROUP_TARGETS, Targets
from benchmarks.throughput.training_runs import Measurements

PRODUCT_NAME, CHECKOUT_NAME = "shardembed", "checkout"
SUMMARY_HEADER = (
    "case|k samples/s ours (range),checkout,TorchRec|x TorchRec/target|x checkout/target"
    "|idle %|link %|p99/p50|GiB ours,TorchRec|launch s|digest"
)


@dataclasses.dataclass
class CaseResult:
    targets: Targets
    step_count: int
    runs: dict[str, list[Measurements]] = dataclasses.field(default_factory=dict)  # By system.
    failures: list[str] = dataclasses.field(default_factory=list)
    reference_digest: str | None = None

    def get_median(self, system: str, key: str = "samples_per_second") -> float | None:
        values = [run.get(key) for run in self.runs.get(system, ())]
        numbers = [value for value in values if isinstance(value, int | float)]
        return statistics.median(numbers) if numbers else None

    def find_best_baseline(self) -> str:
        names = self.runs.keys() - {PRODUCT_NAME, CHECKOUT_NAME}
        return max(names, key=self.get_median, default="")

    def is_slow_baseline(self, system: str, margin: float) -> bool:
        """Whether all runs of this TorchRec configuration are `margin` below the fastest one."""
        if system in (PRODUCT_NAME, CHECKOUT_NAME) or system not in self.runs:
            return False
        best_rate = max(run["samples_per_second"] for run in self.runs[system])
        return best_rate < (1 - margin) * self.get_median(self.find_best_baseline())

    def compute_ratios(self) -> list[float | None]:
        """Return the ratios of the medians, in the order of `Targets`."""
        rate = self.get_median(PRODUCT_NAME)
        others = map(self.get_median, (self.find_best_baseline(), CHECKOUT_NAME))
        return [rate and other and rate / other for other in others]

    def list_digests(self, system: str) -> set[object]:
        return {run["model_digest"] for run in self.runs.get(system, ())}

    @property
    def is_exact(self) -> bool:
        return len(self.list_digests(PRODUCT_NAME) | {self.reference_digest} - {None}) <= 1

    def describe_digests(self) -> str:
        """Name the strongest comparison that the digests of this tree pass."""
        if not self.is_exact:
            return "WRONG"
        digests, checkout_digests = map(self.list_digests, (PRODUCT_NAME, CHECKOUT_NAME))
        if digests and self.reference_digest:
            return "=reference"
        return "=checkout" if digests and digests == checkout_digests else "unchecked"


def format_number(value: float | None, scale: float = 1) -> str:
    if value is None:
        return "-"
    return f"{scale * value:.0f}" if scale * value >= 100 else f"{scale * value:.3g}"


def format_ratios(ratios: Iterable[float | None], targets: Targets) -> list[str]:
    return [
        format_number(ratio) + (f"/{target}" if ratio and target else "")
        for ratio, target in zip(ratios, targets, strict=True)
    ]


def print_runs(name: str, result: CaseResult) -> None:
    def format_cell(system: str, key: str) -> str:
        if (median := result.get_median(system, key)) is None:
            return ""
        texts = [format_number(run.get(key)) for run in result.runs[system]]
        return format_number(median) + (f" ({'; '.join(texts)})" if len(set(texts)) > 1 else "")

    table = rich.table.Table(f"{name}: median (each run)", *result.runs)
    for key in dict.fromkeys(key for runs in result.runs.values() for key in runs[0]):
        if any(cells := [format_cell(system, key) for system in result.runs]):
            table.add_row(key, *cells)
    rich.console.Console(width=160).print(table)


def format_case(name: str, result: CaseResult) -> str:
    def format_median(key: str, scale: float = 1, system: str = PRODUCT_NAME) -> str:
        return format_number(result.get_median(system, key), scale)

    baseline = result.find_best_baseline()
    rates = [
        format_median("samples_per_second", 1e-3, system)
        for system in (PRODUCT_NAME, CHECKOUT_NAME, baseline)
    ]
    own_rates = sorted(run["samples_per_second"] for run in result.runs.get(PRODUCT_NAME, ()))
    if len(own_rates) > 1:
        rates[0] += f" ({format_number(own_rates[0], 1e-3)}-{format_number(own_rates[-1], 1e-3)})"
    cells = [
        name,
        ",".join(rates),
        *format_ratios(result.compute_ratios(), result.targets),
        format_median("steady_idle_fraction", 100),
        format_median("steady_link_utilization", 100),
        format_median("p99_to_p50"),
        f"{format_median('peak_memory_gib')},{format_median('peak_memory_gib', 1, baseline)}",
        format_median("launch_seconds"),
        result.describe_digests(),
    ]
    return "|".join(cells) + (f" FAILED RUNS: {len(result.failures)}" if result.failures else "")


def format_summary(results: dict[str, CaseResult]) -> str:
    lines = [SUMMARY_HEADER, *(format_case(name, result) for name, result in results.items())]
    for group, targets in GROUP_TARGETS.items():
        if results.keys() >= set(names := CASE_GROUPS[group]):
            columns = zip(*(results[name].compute_ratios() for name in names), strict=True)
            means = [statistics.geometric_mean(each) if all(each) else None for each in columns]
            lines.append("|".join([group, "geometric mean", *format_ratios(means, targets)]))
    return "\n".join(lines)
