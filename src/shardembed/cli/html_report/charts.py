"""The geometry of time series charts. The template draws them as SVG."""

import itertools
import math
import statistics
from collections.abc import Mapping, Sequence
from typing import NamedTuple

PLOT_WIDTH = 460
PLOT_HEIGHT = 180
MAX_POINT_COUNT = 230
TICK_COUNT = 5
# A line is interrupted where its points are this many times further apart than usual.
GAP_RATIO = 4

Point = tuple[float, float]


class Tick(NamedTuple):
    coordinate: float
    label: str


class Chart(NamedTuple):
    paths: dict[str, str]  # SVG path data by series name.
    x_ticks: list[Tick]
    y_ticks: list[Tick]
    x_title: str


def choose_ticks(low: float, high: float) -> list[float]:
    """Return multiples of 1, 2 or 5 times a power of ten whose range contains `[low, high]`."""
    if math.isclose(low, high):
        high = low + (abs(low) or 1) / 10
    minimum_spacing = (high - low) / TICK_COUNT
    power = 10.0 ** math.floor(math.log10(minimum_spacing))
    spacing = next(power * factor for factor in (1, 2, 5, 10) if power * factor >= minimum_spacing)
    indices = range(math.floor(low / spacing), math.ceil(high / spacing) + 1)
    return [index * spacing for index in indices]


def downsample_points(points: Sequence[Point], x_interval: float) -> list[Point]:
    groups = (
        list(group) for _, group in itertools.groupby(points, lambda point: point[0] // x_interval)
    )
    return [
        (statistics.fmean(x for x, _ in group), statistics.fmean(y for _, y in group))
        for group in groups
    ]


def format_path(points: Sequence[Point]) -> str:
    """A zero-length segment after each move makes an isolated point visible."""
    distances = [right[0] - left[0] for left, right in itertools.pairwise(points)]
    max_distance = GAP_RATIO * statistics.median(distances) if distances else 0
    return "".join(
        f"L{x:.1f} {y:.1f}" if distance <= max_distance else f"M{x:.1f} {y:.1f}h0"
        for (x, y), distance in zip(points, [math.inf, *distances], strict=False)
    )


def get_x_coordinate(x: float, x_limit: float) -> float:
    return round(PLOT_WIDTH * x / x_limit, 1)


def build_chart(
    series: Mapping[str, Sequence[Point]],
    x_limit: float,
    includes_zero: bool,
    is_by_step: bool = False,
) -> Chart | None:
    """Each point has seconds or a step in `[0, x_limit]`. Return None if there are no points."""
    x_interval = x_limit / MAX_POINT_COUNT
    series = {name: downsample_points(points, x_interval) for name, points in series.items()}
    if not (values := [y for points in series.values() for _, y in points]):
        return None
    y_ticks = choose_ticks(0 if includes_zero else min(values), max(values))

    def get_y_coordinate(value: float) -> float:
        return round(PLOT_HEIGHT * (y_ticks[-1] - value) / (y_ticks[-1] - y_ticks[0]), 1)

    x_title, x_unit = next(
        (f"{unit} since the start", seconds)
        for unit, seconds in (("hours", 3600), ("minutes", 60), ("seconds", 1))
        if x_limit >= 3 * seconds or seconds == 1
    )
    if is_by_step:
        x_title, x_unit = "step", 1
    return Chart(
        paths={
            name: format_path(
                [(get_x_coordinate(x, x_limit), get_y_coordinate(y)) for x, y in points]
            )
            for name, points in series.items()
        },
        x_ticks=[
            Tick(get_x_coordinate(tick * x_unit, x_limit), f"{tick:g}")
            for tick in choose_ticks(0, x_limit / x_unit)
            if tick * x_unit <= x_limit
        ],
        y_ticks=[Tick(get_y_coordinate(tick), f"{tick:,.8g}") for tick in y_ticks],
        x_title=x_title,
    )
