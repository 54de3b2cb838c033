#!/usr/bin/env python3
"""Draws the plots of docs/performance.md.

runs.csv has one run in each row. A row of kills.csv has the p99 in ms of the writes that were due
in each second, counted from a kill.
"""

import csv
import math
import statistics
from collections.abc import Callable
from dataclasses import dataclass
from html import escape
from pathlib import Path

HERE = Path(__file__).resolve().parent
DOCS = HERE.parents[1] / "docs"
WIDTH, HEIGHT = 760, 420
LEFT, RIGHT, TOP, BOTTOM = 70, 730, 50, 365
COLORS = {"0.8": "#d55e00", "0.9": "#0072b2", "Flink with Kafka": "#555"}


@dataclass(frozen=True)
class Run:
    setup: str
    release: str
    queries: int
    rate: int
    sustained: bool
    p99_ms: float
    events_per_cpu_second: int


@dataclass(frozen=True)
class Point:
    x: float
    y: float
    filled: bool = True


@dataclass(frozen=True)
class Series:
    release: str
    lines: list[list[Point]]
    dots: list[Point]


@dataclass(frozen=True)
class Axis:
    label: str
    ticks: list[int]
    logarithmic: bool = True

    def place(self, value: float, start: int, end: int) -> float:
        low, high, at = (math.log(v) if self.logarithmic else v for v in (self.ticks[0], self.ticks[-1], value))
        return round(start + (end - start) * (at - low) / (high - low), 1)


def read(name: str) -> list[dict[str, str]]:
    with (HERE / name).open(encoding="utf-8", newline="") as file:
        return list(csv.DictReader(file))


def read_runs() -> list[Run]:
    return [
        Run(
            row["setup"],
            row["release"],
            int(row["queries"]),
            int(row["rate"]),
            row["sustained"] == "yes",
            float(row["p99_ms"] or "nan"),
            int(row["events_per_cpu_second"]),
        )
        for row in read("runs.csv")
    ]


def text(x: float, y: float, words: str, attributes: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x}" y="{y}" {attributes}>{escape(words)}</text>'


def frame(title: str, across: Axis, up: Axis) -> list[str]:
    middle = (TOP + BOTTOM) / 2
    parts = [
        f"<title>{escape(title)}</title>",
        '<rect width="100%" height="100%" fill="white"/>',
        text(LEFT, 28, title, 'font-size="15" font-weight="bold"'),
        text((LEFT + RIGHT) / 2, BOTTOM + 42, across.label),
        text(16, middle, up.label, f'text-anchor="middle" transform="rotate(-90 16 {middle})"'),
    ]
    for tick in across.ticks:
        x = across.place(tick, LEFT, RIGHT)
        parts += [f'<path d="M{x} {TOP}V{BOTTOM}" stroke="#e4e4e4"/>', text(x, BOTTOM + 20, f"{tick:,}")]
    for tick in up.ticks:
        y = up.place(tick, BOTTOM, TOP)
        parts += [
            f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#e4e4e4"/>',
            text(LEFT - 10, y + 4, f"{tick:,}", 'text-anchor="end"'),
        ]
    return parts


def draw(name: str, title: str, across: Axis, up: Axis, all_series: list[Series]) -> None:
    def placed(point: Point) -> tuple[float, float]:
        return across.place(point.x, LEFT, RIGHT), up.place(point.y, BOTTOM, TOP)

    parts = frame(title, across, up)
    for index, series in enumerate(all_series):
        color = COLORS[series.release]
        stroke = f'stroke="{color}" stroke-width="2"'
        for line in series.lines:
            corners = " ".join(f"{x},{y}" for x, y in map(placed, line))
            parts.append(f'<polyline points="{corners}" fill="none" {stroke}/>')
        for dot in series.dots:
            x, y = placed(dot)
            parts.append(f'<circle cx="{x}" cy="{y}" r="3.5" fill="{color if dot.filled else "white"}" {stroke}/>')
        y = TOP + 18 + 19 * index
        parts.append(f'<path d="M{LEFT + 14} {y}h24" {stroke}/>')
        parts.append(text(LEFT + 46, y + 4, series.release, 'text-anchor="start"'))
    size = f'width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    (DOCS / name).write_text("\n".join([opening, *parts, "</svg>\n"]), encoding="utf-8")


def with_medians(release: str, dots: list[Point]) -> Series:
    places = sorted({dot.x for dot in dots})
    return Series(release, [[Point(x, statistics.median(dot.y for dot in dots if dot.x == x)) for x in places]], dots)


def by_release(runs: list[Run], setup: str, point: Callable[[Run], Point]) -> list[Series]:
    dots = {release: [point(run) for run in runs if (run.setup, run.release) == (setup, release)] for release in COLORS}
    return [with_medians(release, its) for release, its in dots.items() if its]


def kills(release: str) -> Series:
    lines = [
        [Point(int(second) + 0.5, int(p99)) for second, p99 in row.items() if second.lstrip("-").isdigit()]
        for row in read("kills.csv")
        if row["release"] == release
    ]
    return Series(release, lines, [])


def main() -> None:
    runs = read_runs()
    draw(
        "latency-by-load.svg",
        "p99 from a revision to its result: 3,000 views, five nodes, 16 cores",
        Axis("events/s (a hollow run was not sustained)", list(range(0, 700_001, 100_000)), logarithmic=False),
        Axis("ms", [100, 200, 500, 1000, 2000]),
        by_release(runs, "five-nodes", lambda run: Point(run.rate, run.p99_ms, run.sustained)),
    )
    draw(
        "cost-by-queries.svg",
        "CPU time for an event, by the number of queries: 100,000 events/s, 8 cores",
        Axis("queries", [1, 3, 10, 30, 100, 300, 1000, 3000]),
        Axis("µs", [10, 20, 50, 100, 200]),
        by_release(runs, "three-nodes", lambda run: Point(run.queries, 1e6 / run.events_per_cpu_second, run.sustained)),
    )
    draw(
        "p99-through-a-kill.svg",
        "p99 of results through a kill: 400,000 events/s, five nodes, three runs each",
        Axis("when the write was due, in seconds from the kill", list(range(-6, 17, 2)), logarithmic=False),
        Axis("ms", [50, 100, 300, 1000, 3000, 10_000]),
        [kills("0.8"), kills("0.9")],
    )


if __name__ == "__main__":
    main()
