#!/usr/bin/env python3
"""Times backups under the Tollgate load, and a restore into a new cluster.

The load runs throughout, and quiet stretches take turns with backups. The live p99 is that of the
time from when a write was due until the last subscriber had it, over the writes that were due in
each kind of stretch. The restored payments must equal the original's.
"""

import argparse
import contextlib
import csv
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

DUNLIN = str(Path(__file__).resolve().parents[2] / "dunlin")
CHECKSUM = "SELECT count(*), sum(amount), sum(payment_id % 1000003), max(event_time) FROM payments"
# What a backup has held up shows a little after its end.
AFTERMATH_SECONDS = 1.0


@dataclass(frozen=True)
class Copy:
    """One backup. Its times are Unix seconds."""

    start: float
    end: float
    rows: int
    megabytes: float

    def __str__(self) -> str:
        seconds = self.end - self.start
        return f"{self.rows:,} rows, {self.megabytes:,.0f} MB, {seconds:.1f} s, {self.rows / seconds:,.0f} rows/s"


def dunlin(*arguments: object) -> str:
    return subprocess.run([DUNLIN, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


@contextlib.contextmanager
def started(*arguments: object) -> Iterator[subprocess.Popen[str]]:
    """A command whose output and errors come as lines. It is ended with the block."""
    with subprocess.Popen(
        [DUNLIN, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as process:
        try:
            yield process
        finally:
            process.terminate()


def await_line(process: subprocess.Popen[str], start: str) -> bool:
    """Passes a command's lines on, and says whether one with this start has come before its end."""
    assert process.stdout
    for line in process.stdout:
        print(line, end="", file=sys.stderr)
        if line.startswith(start):
            return True
    return False


@contextlib.contextmanager
def cluster(folder: Path, options: argparse.Namespace) -> Iterator[str]:
    try:
        dunlin(
            *("cluster", "start", "--dir", folder, "--port", options.port),
            *("--nodes", options.nodes, "--cores-per-node", options.cores_per_node),
            *("--memory-per-node", f"{options.heap_mb}m"),
            f"--java-option=-Xms{options.heap_mb // 2}m",
        )
        yield f"127.0.0.1:{options.port}"
    finally:
        dunlin("cluster", "stop", "--dir", folder)
        shutil.rmtree(folder)


def back_up(node: str, place: Path) -> Copy:
    shutil.rmtree(place, ignore_errors=True)
    start = time.time()
    found = re.search(r"([\d,]+) rows, ([\d,.]+) MB", dunlin("backup", "--connect", node, "--to", place))
    assert found
    rows, megabytes = (part.replace(",", "") for part in found.groups())
    return Copy(start, time.time(), int(rows), float(megabytes))


def percentiles(waits: list[float]) -> str:
    waits = sorted(waits)
    p50, p99 = (waits[int(share * len(waits))] for share in (0.5, 0.99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, over {len(waits):,} writes"


def live_waits(trace: Path, since: float, backups: list[Copy]) -> list[str]:
    quiet: list[float] = []
    busy: list[float] = []
    with trace.open() as lines:
        for write in csv.DictReader(lines):
            due = int(write["planned_ms"]) / 1000
            if due >= since:
                meets = any(one.start <= due <= one.end + AFTERMATH_SECONDS for one in backups)
                (busy if meets else quiet).append(float(write["shown_ms"] or "inf") - 1000 * due)
    return [f"live, usual: {percentiles(quiet)}", f"live, in backups: {percentiles(busy)}"]


def back_up_under_load(node: str, folder: Path, options: argparse.Namespace) -> list[str]:
    trace = folder / "trace.csv"
    with started(
        *("bench", "--connect", node, "--dir", folder, "--trace", trace, "--p99", "10s"),
        *("--count", options.views, "--cards", options.cards, "--history", options.payments),
        *("--rate", options.rate, "--for", f"{options.seconds}s", "--seed", options.seed),
        *("--ramp", "8s", "--warm-up", f"{options.warm_up}s"),
    ) as load:
        if not await_line(load, "offering"):
            sys.exit("the load has failed")
        threading.Thread(target=await_line, args=(load, "\0"), daemon=True).start()
        since = time.time() + options.warm_up
        backups: list[Copy] = []
        time.sleep(options.warm_up + options.quiet)
        longest = 0.0
        while time.time() + longest < since + options.seconds:
            backups.append(back_up(node, folder / "backup"))
            longest = max(longest, backups[-1].end - backups[-1].start)
            time.sleep(options.quiet)
        # The check of the answers that follows the trace is no part of this.
        while not trace.exists():
            if load.poll() is not None:
                sys.exit("the load has failed")
            time.sleep(0.2)
        time.sleep(2)
    return [f"backup under load: {one}" for one in backups] + live_waits(trace, since, backups)


def restore(node: str, place: Path, saved: Copy, views_seconds: int) -> list[str]:
    start = time.time()
    with started("restore", "--connect", node, "--from", place) as command:
        if not await_line(command, "all tables are restored"):
            sys.exit("the restore has failed")
        tables = Copy(start, time.time(), saved.rows, saved.megabytes)
        limit = threading.Timer(views_seconds, command.terminate)
        limit.start()
        is_built = await_line(command, "backup ")
        limit.cancel()
    views = f"{'built' if is_built else 'still building'} after {time.time() - tables.end:.0f} s"
    return [f"restore of the tables: {tables}", f"views: {views}"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    for name, default, meaning in (
        ("payments", 50_000_000, "stored before the load begins"),
        ("cards", 10_000_000, "and as many devices"),
        ("views", 3000, "the first of Tollgate's full set"),
        ("rate", 200_000, "live events a second"),
        ("seconds", 90, "of measured load"),
        ("warm-up", 20, "seconds of load before that"),
        ("quiet", 12, "seconds between backups"),
        ("views-seconds", 600, "how long to wait for the restored views"),
        ("nodes", 5, "of each cluster"),
        ("cores-per-node", 6, "as for cluster start"),
        ("heap-mb", 14_000, "of each node"),
        ("port", 6432, "of the first node"),
        ("seed", 1, "of the data"),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help=meaning)
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    figures: list[str] = []
    try:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            with cluster(folder / "original", options) as node:
                figures += back_up_under_load(node, folder, options)
                saved = back_up(node, folder / "backup")
                figures.append(f"backup at rest: {saved}")
                expected = dunlin("sql", "--connect", node, "-c", CHECKSUM)
            with cluster(folder / "restored", options) as node:
                figures += restore(node, folder / "backup", saved, options.views_seconds)
                if dunlin("sql", "--connect", node, "-c", CHECKSUM) != expected:
                    sys.exit("the restored payments differ")
                figures.append("the restored payments are equal")
    finally:
        print("\n".join(figures))


if __name__ == "__main__":
    main()
