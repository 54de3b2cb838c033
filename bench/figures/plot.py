#!/usr/bin/env python3
"""Draws the two plots of docs/performance.md from runs.csv."""

import csv
import math
from dataclasses import dataclass
from html import escape
from pathlib import Path

HERE = Path(__file__).resolve().parent
DOCS = HERE.parents[1] / "docs"
WIDTH, HEIGHT = 760, 420
LEFT, RIGHT, TOP, BOTTOM = 70, 730, 50, 365
BLUE, ORANGE, GREEN, GRAY = "#0072b2", "#d55e00", "#009e73", "#555"


@dataclass(frozen=True)
class Run:
    setup: str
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
    label: str
    color: str
    points: list[Point]


@dataclass(frozen=True)
class Axis:
    label: str
    ticks: list[int]
    logarithmic: bool = True

    def place(self, value: float, start: int, end: int) -> float:
        low, high, at = (math.log(v) if self.logarithmic else v for v in (self.ticks[0], self.ticks[-1], value))
        return round(start + (end - start) * (at - low) / (high - low), 1)


def read_runs() -> list[Run]:
    """Leaves out runs that ended before anything was measured."""
    with (HERE / "runs.csv").open(encoding="utf-8-sig", newline="") as file:
        return [
            Run(
                row["setup"],
                int(row["queries"]),
                int(row["rate"]),
                row["sustained"] == "yes",
                float(row["p99_ms"] or "nan"),
                int(row["events_per_cpu_second"]),
            )
            for row in csv.DictReader(file)
            if row["events_per_cpu_second"]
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
    parts = frame(title, across, up)
    for index, series in enumerate(all_series):
        stroke = f'stroke="{series.color}" stroke-width="2"'
        placed = [Point(across.place(p.x, LEFT, RIGHT), up.place(p.y, BOTTOM, TOP), p.filled) for p in series.points]
        corners = " ".join(f"{p.x},{p.y}" for p in placed)
        parts.append(f'<polyline points="{corners}" fill="none" {stroke}/>')
        for p in placed:
            fill = series.color if p.filled else "white"
            parts.append(f'<circle cx="{p.x}" cy="{p.y}" r="4" fill="{fill}" {stroke}/>')
        y = TOP + 18 + 19 * index
        parts.append(f'<path d="M{LEFT + 14} {y}h24" {stroke}/>')
        parts.append(text(LEFT + 46, y + 4, series.label, 'text-anchor="start"'))
    size = f'width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="12">'
    (DOCS / name).write_text("\n".join([opening, *parts, "</svg>\n"]), encoding="utf-8")


def latency(runs: list[Run], setup: str, label: str, color: str) -> Series:
    chosen = [r for r in runs if (r.setup, r.queries) == (setup, 3000)]
    chosen.sort(key=lambda r: (r.rate, r.p99_ms))
    return Series(label, color, [Point(r.rate, r.p99_ms, r.sustained) for r in chosen])


def cost(runs: list[Run], setup: str, label: str, color: str) -> Series:
    """For each number of queries, takes the run with the highest sustained rate."""
    chosen = [r for r in runs if r.setup == setup and r.sustained]
    fastest = {r.queries: r for r in sorted(chosen, key=lambda r: r.rate)}
    return Series(label, color, [Point(n, 1e6 / fastest[n].events_per_cpu_second) for n in sorted(fastest)])


def main() -> None:
    runs = read_runs()
    draw(
        "latency-by-load.svg",
        "p99 from a revision to its result, under 3,000 queries on 20 cores",
        Axis("events/s (a hollow point was not sustained)", list(range(200_000, 500_001, 50_000)), logarithmic=False),
        Axis("ms", [100, 300, 1000, 3000, 10_000]),
        [
            latency(runs, "touched", "heaps touched at the start", BLUE),
            latency(runs, "defaults", "default settings", ORANGE),
        ],
    )
    draw(
        "cost-by-queries.svg",
        "CPU time for each event, by the number of queries",
        Axis("queries", [1, 3, 10, 30, 100, 300, 1000, 3000]),
        Axis("µs of CPU for each event", [3, 10, 30, 100, 300, 1000]),
        [
            cost(runs, "peers-flink", "Flink with Kafka, one machine", GRAY),
            cost(runs, "peers-dunlin", "Dunlin, the same machine", GREEN),
            cost(runs, "touched", "Dunlin, five machines", BLUE),
        ],
    )


if __name__ == "__main__":
    main()
