"""Draws the freshness series and the faults of a benchmark report as SVG, on standard output."""

import argparse
import json
import math
from html import escape
from pathlib import Path
from typing import Any

WIDTH, HEIGHT = 1000, 460
LEFT, RIGHT, TOP, BOTTOM = 64, 980, 150, 410
MIN_SECONDS, MAX_SECONDS = 0.5, 100
SERIES_COLORS = {"p99": "#b3411b", "p50": "#1f5f9e"}


def compute_y(seconds: float) -> float:
    """Maps a freshness to the logarithmic vertical axis, and clamps it to that axis."""
    clamped = min(max(seconds, MIN_SECONDS), MAX_SECONDS)
    return BOTTOM - (BOTTOM - TOP) * math.log(clamped / MIN_SECONDS, MAX_SECONDS / MIN_SECONDS)


def draw_text(x: float, y: float, text: str, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" {attributes}>{escape(text)}</text>'


def draw_report(report: dict[str, Any]) -> str:
    samples = report["freshness_series"]

    def compute_x(at_seconds: float) -> float:
        return LEFT + (RIGHT - LEFT) * at_seconds / len(samples)

    elements = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for fault in report["faults"]:
        x = compute_x(fault["at_s"])
        width = max(1, compute_x(fault["at_s"] + fault["duration_s"]) - x)
        elements.append(f'<rect x="{x:.1f}" y="{TOP}" width="{width:.1f}" height="{BOTTOM - TOP}" fill="#d8d8d8"/>')
        label = fault["type"].replace("_", " ")
        elements.append(draw_text(x + 4, TOP - 5, label, f'transform="rotate(-55 {x + 4:.1f} {TOP - 5})"'))
    for seconds in (0.5, 1, 2.5, 5, 10, 25, 50, 100):
        y = compute_y(seconds)
        elements.append(f'<path d="M{LEFT} {y:.1f}H{RIGHT}" stroke="black" stroke-opacity="0.15"/>')
        elements.append(draw_text(LEFT - 6, y + 4, f"{seconds} s", 'text-anchor="end"'))
    for at_seconds in range(0, len(samples) + 1, 60):
        elements.append(draw_text(compute_x(at_seconds), BOTTOM + 18, str(at_seconds), 'text-anchor="middle"'))
    for index, (name, color) in enumerate(SERIES_COLORS.items()):
        points = " ".join(f"{compute_x(row['at_s']):.1f},{compute_y(row[name] / 1000):.1f}" for row in samples)
        elements.append(f'<polyline points="{points}" fill="none" stroke="{color}" stroke-width="1.4"/>')
        elements.append(draw_text(LEFT, TOP - 30 + 16 * index, f"Freshness {name}", f'fill="{color}"'))
    caption = "Arrival time of the events, in seconds from the start of the load"
    elements.append(draw_text((LEFT + RIGHT) / 2, BOTTOM + 40, caption, 'text-anchor="middle"'))
    header = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" style="font: 13px sans-serif">'
    return "\n".join([header, *elements, "</svg>"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="the JSON report of bench or bench-part")
    print(draw_report(json.loads(parser.parse_args().report.read_text(encoding="utf-8"))))
