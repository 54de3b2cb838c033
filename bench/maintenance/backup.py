#!/usr/bin/env python3
"""Times backups under the Tollgate load, and a restore into a new cluster.

The load runs throughout, and quiet stretches take turns with backups. The live p99 is that of the
time from when a write was due until the last subscriber had it, over the writes that were due in
each kind of stretch. The restored payments must equal the original's.
"""

import argparse
import re
import shutil
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from live_load import await_line, cluster, dunlin, live_waits, parser_of, started, tollgate

# While the restored views are built, a fresh read could time out.
CHECKSUM = (
    "SET read_mode = 'latest'; SELECT count(*), sum(amount), sum(payment_id % 1000003), max(event_time) FROM payments"
)
# What a backup has held up shows a little after its end.
AFTERMATH_SECONDS = 1.0


@dataclass(frozen=True)
class Copy:
    """One backup. Its times are Unix seconds."""

    start: float
    end: float
    megabytes: float
    sent_megabytes: float

    def __str__(self) -> str:
        sent = f"{self.sent_megabytes:,.0f} MB ({self.sent_megabytes / self.megabytes:.0%})"
        return f"{self.megabytes:,.0f} MB, of which {sent} were sent, in {self.end - self.start:.1f} s"


def mover(options: argparse.Namespace) -> list[str]:
    return [] if options.by_command else ["--by-nodes"]


def back_up(node: str, place: Path, options: argparse.Namespace) -> Copy:
    if options.full:
        shutil.rmtree(place, ignore_errors=True)
    start = time.time()
    said = dunlin("backup", "--connect", node, "--to", place, *mover(options))
    found = re.search(r"([\d,.]+) MB, of which ([\d,.]+) MB", said)
    assert found
    copy = Copy(start, time.time(), *(float(part.replace(",", "")) for part in found.groups()))
    dunlin("prune", "--in", place, "--keep", 1)
    return copy


def back_up_under_load(node: str, folder: Path, options: argparse.Namespace) -> list[str]:
    trace = folder / "trace.csv"
    backups: list[Copy] = []
    with tollgate(node, trace, options):
        since = time.time()
        longest = 0.0
        while time.time() + options.quiet + longest < since + options.seconds:
            time.sleep(options.quiet)
            backups.append(back_up(node, folder / "backup", options))
            longest = max(longest, backups[-1].end - backups[-1].start)
    edges = [since, *(edge for one in backups for edge in (one.start, one.end + AFTERMATH_SECONDS)), time.time()]
    spans = list(pairwise(edges))
    return [
        *(f"backup under load, from second {one.start - since:.0f}: {one}" for one in backups),
        f"live, usual: {live_waits(trace, spans[::2])}",
        f"live, in backups: {live_waits(trace, spans[1::2])}",
    ]


def restore(node: str, place: Path, options: argparse.Namespace) -> list[str]:
    start = time.time()
    with started("restore", "--connect", node, "--from", place, *mover(options)) as command:
        if not await_line(command, "all tables are restored"):
            sys.exit("the restore has failed")
        loaded = time.time()
        limit = threading.Timer(options.views_seconds, command.terminate)
        limit.start()
        is_built = await_line(command, "backup ")
        limit.cancel()
    views = f"{'built' if is_built else 'still building'} after {time.time() - loaded:.0f} s"
    return [f"restore of the tables: {loaded - start:.1f} s", f"views: {views}"]


def parse_options() -> argparse.Namespace:
    parser = parser_of(__doc__, seconds=90)
    parser.add_argument("--views-seconds", type=int, default=600, help="how long to wait for the restored views")
    parser.add_argument("--by-command", action="store_true", help="leave out --by-nodes")
    parser.add_argument("--full", action="store_true", help="give each backup an empty place")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    figures: list[str] = []
    try:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            with cluster(folder / "original", options) as node:
                figures += back_up_under_load(node, folder, options)
                saved = back_up(node, folder / "backup", options)
                figures.append(f"backup at rest: {saved}")
                expected = dunlin("sql", "--connect", node, "-c", CHECKSUM)
            with cluster(folder / "restored", options) as node:
                figures += restore(node, folder / "backup", options)
                if dunlin("sql", "--connect", node, "-c", CHECKSUM) != expected:
                    sys.exit("the restored payments differ")
                figures.append("the restored payments are equal")
    finally:
        print("\n".join(figures))


if __name__ == "__main__":
    main()
