"""Draws the freshness of the steady scenario by percentile, for each system, as SVG on standard output."""

import argparse
import csv
import math
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from plot_freshness import draw_text

WIDTH, HEIGHT = 880, 440
LEFT, RIGHT, TOP, BOTTOM = 60, 650, 70, 370
MAX_SECONDS = 5
AXIS_PERCENTILES = (0, 50, 75, 90, 95, 99, 99.9)
MARKED_PERCENTILES = (50, 99)
CURVE_PREFIX = "curve_p"


@dataclass(frozen=True)
class Series:
    label: str
    color: str
    system: str
    # Of the columns with the p50 and the p99.
    column_prefix: str = "freshness"


SERIES = (
    Series("Flink, 8 subtasks", "#d55e00", "flink-8-subtasks-1-task-manager"),
    Series("epochsink 0.1.0", "#6b7280", "epochsink-0.1.0"),
    Series("Floor: hedged, no polling", "#009e73", "epochsink", "floor_hedged"),
    Series("epochsink", "#0072b2", "epochsink"),
)


def compute_x(percentile: float) -> float:
    """Gives each further nine of the percentile the same width."""
    return LEFT + (RIGHT - LEFT) * math.log(1 - percentile / 100, 1 - AXIS_PERCENTILES[-1] / 100)


def compute_y(seconds: float) -> float:
    return BOTTOM - (BOTTOM - TOP) * seconds / MAX_SECONDS


def format_points(points: list[tuple[float, float]]) -> str:
    return " ".join(f"{compute_x(percentile):.1f},{compute_y(seconds):.1f}" for percentile, seconds in points)


def read_seconds(runs: list[dict[str, str]], column: str) -> list[float]:
    return [int(run[column]) / 1000 for run in runs]


def draw_axes() -> list[str]:
    elements = []
    for seconds in range(MAX_SECONDS + 1):
        y = compute_y(seconds)
        elements.append(f'<path d="M{LEFT} {y:.1f}H{RIGHT}" stroke="#e5e7eb"/>')
        elements.append(draw_text(LEFT - 8, y + 4, f"{seconds} s", 'text-anchor="end"'))
    for percentile in AXIS_PERCENTILES:
        x = compute_x(percentile)
        elements.append(f'<path d="M{x:.1f} {TOP}V{BOTTOM}" stroke="#e5e7eb"/>')
        elements.append(draw_text(x, BOTTOM + 18, f"p{percentile}", 'text-anchor="middle"'))
    elements.append(draw_text((LEFT + RIGHT) / 2, BOTTOM + 38, "Percentile of events", 'text-anchor="middle"'))
    return elements


def draw_curve(runs: list[dict[str, str]], color: str) -> list[str]:
    """Draws the median of the runs as a line, and their range as a band."""
    curve = [
        (float(column.removeprefix(CURVE_PREFIX).removesuffix("_ms")), read_seconds(runs, column))
        for column in runs[0]
        if column.startswith(CURVE_PREFIX)
    ]
    lower, middle, upper = ([(p, select(values)) for p, values in curve] for select in (min, median, max))
    return [
        f'<polygon points="{format_points(upper + lower[::-1])}" fill="{color}" fill-opacity="0.14"/>',
        f'<polyline points="{format_points(middle)}" fill="none" stroke="{color}" stroke-width="2.5"/>',
    ]


def draw_series(series: Series, runs: list[dict[str, str]], legend_y: float) -> list[str]:
    # A floor has no curve.
    has_curve = series.column_prefix == "freshness" and all(run[f"{CURVE_PREFIX}50_ms"] for run in runs)
    elements = draw_curve(runs, series.color) if has_curve else []
    fill = f'fill="{series.color}"'
    figures = []
    for percentile in MARKED_PERCENTILES:
        seconds = median(read_seconds(runs, f"{series.column_prefix}_p{percentile}_ms"))
        elements.append(f'<circle cx="{compute_x(percentile):.1f}" cy="{compute_y(seconds):.1f}" r="4" {fill}/>')
        figures.append(f"p{percentile} {seconds:.2f} s")
    elements.append(draw_text(RIGHT + 16, legend_y, series.label, f'{fill} font-weight="bold" font-size="14"'))
    elements.append(draw_text(RIGHT + 16, legend_y + 16, ", ".join(figures), fill))
    return elements


def draw_results(rows: list[dict[str, str]]) -> str:
    title = "Time from an event's arrival until it is saved (lower is better)"
    subtitle = "400 writers, 33,000 events/s, 1 s epochs; independent commit latencies of median 300 ms and p99 2 s"
    caption = "Lines and dots: the median of the runs. Bands: their range."
    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        draw_text(LEFT, 28, title, 'font-size="17" font-weight="bold"'),
        draw_text(LEFT, 48, subtitle, 'fill="#4b5563"'),
        draw_text(LEFT, HEIGHT - 10, caption, 'fill="#4b5563"'),
        *draw_axes(),
    ]
    for index, series in enumerate(SERIES):
        runs = [row for row in rows if row["scenario"] == "steady" and row["system"] == series.system]
        if not runs:
            raise SystemExit(f"The results have no row with scenario steady and system {series.system}")
        elements += draw_series(series, runs, legend_y=TOP + 30 + 48 * index)
    header = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" style="font: 13px sans-serif">'
    return "\n".join([header, *elements, "</svg>"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="the results.csv of benchmarks/compare")
    with parser.parse_args().results.open(encoding="utf-8", newline="") as results_file:
        print(draw_results(list(csv.DictReader(results_file))))
