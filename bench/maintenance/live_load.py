"""What the measurements of backups and upgrades share: a local cluster under the Tollgate load."""

import argparse
import contextlib
import csv
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
DUNLIN = str(ROOT / "dunlin")

# A span of Unix seconds.
Span = tuple[float, float]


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
            *("--nodes-per-shard", options.nodes_per_shard),
            *("--memory-per-node", f"{options.heap_mb}m"),
            f"--java-option=-Xms{options.heap_mb // 2}m",
        )
        yield f"127.0.0.1:{options.port}"
    finally:
        dunlin("cluster", "stop", "--dir", folder)
        shutil.rmtree(folder)


@contextlib.contextmanager
def tollgate(nodes: str, trace: Path, options: argparse.Namespace) -> Iterator[subprocess.Popen[str]]:
    """Enters once the load has warmed up, and leaves once it has written its trace."""
    with started(
        *("bench", "--connect", nodes, "--dir", trace.parent, "--trace", trace, "--p99", "10s"),
        *("--count", options.views, "--cards", options.cards, "--history", options.payments),
        *("--rate", options.rate, "--for", f"{options.seconds}s", "--seed", options.seed),
        *("--ramp", "8s", "--warm-up", f"{options.warm_up}s"),
    ) as load:
        if not await_line(load, "offering"):
            sys.exit("the load has failed")
        threading.Thread(target=await_line, args=(load, "\0"), daemon=True).start()
        time.sleep(options.warm_up)
        yield load
        while not trace.exists():
            if load.poll() is not None:
                sys.exit("the load has failed")
            time.sleep(0.2)
        time.sleep(2)


def live_waits(trace: Path, spans: Sequence[Span]) -> str:
    """From when a write was due until the last subscriber had it, over those that were due in some spans."""
    with trace.open() as lines:
        waits = sorted(
            float(write["shown_ms"] or "inf") - int(write["planned_ms"])
            for write in csv.DictReader(lines)
            if any(start <= int(write["planned_ms"]) / 1000 < end for start, end in spans)
        )
    if not waits:
        return "no writes"
    p50, p99 = (waits[int(share * len(waits))] for share in (0.5, 0.99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, over {len(waits):,} writes"


def parser_of(description: str | None, seconds: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    for name, default, meaning in (
        ("payments", 50_000_000, "stored before the load begins"),
        ("cards", 10_000_000, "and as many devices"),
        ("views", 3000, "the first of Tollgate's full set"),
        ("rate", 200_000, "live events a second"),
        ("seconds", seconds, "of measured load"),
        ("warm-up", 20, "seconds of load before that"),
        ("quiet", 12, "seconds between the steps"),
        ("nodes", 5, "of each cluster"),
        ("cores-per-node", 6, "as for cluster start"),
        ("nodes-per-shard", 1, "the same. With 3 there are spares, and from nine nodes on witnesses"),
        ("heap-mb", 14_000, "of each node"),
        ("port", 6432, "of the first node"),
        ("seed", 1, "of the data"),
    ):
        parser.add_argument(f"--{name}", type=int, default=default, help=meaning)
    return parser
