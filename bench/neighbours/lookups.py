#!/usr/bin/env python3
"""Times lookups by key under a load of payments, and while an analyst defines a very large view.

    bench/neighbours/lookups.py ./dunlin --rate 100000

An administrator and a user who may read only the view take turns, with `read_mode = 'latest'`.
It also gives the p99 of the lookups during which no node's JVM stood still, as for a collection.
"""

import argparse
import multiprocessing
import random
import re
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from payments_rig import Load, Nodes, Refused, add_options, post, scratch_cluster

USERS = ["admin", "service"]
GAP_SECONDS = 0.004
TREE_DEPTH = 5


class Span(NamedTuple):
    """In milliseconds of the monotonic clock, which the JVMs' logs use too."""

    start: float
    end: float

    def meets(self, other: "Span") -> bool:
        return self.start < other.end and other.start < self.end


def pauses_in(folder: str) -> list[Span]:
    lines = re.compile(r"^\[(\d+)ns\].*Total: (\d+) ns", re.MULTILINE)
    found = (each for log in Path(folder).iterdir() for each in lines.findall(log.read_text()))
    return [Span((int(end) - int(length)) / 1e6, int(end) / 1e6) for end, length in found]


def report(user: str, lookups: list[Span], pauses: list[Span]) -> None:
    waits = sorted(each.end - each.start for each in lookups)
    unpaused = sorted(each.end - each.start for each in lookups if not any(map(each.meets, pauses)))
    print(
        f"  lookups as {user:<8} p50 {waits[len(waits) // 2]:5.1f}  p99 {waits[len(waits) * 99 // 100]:6.1f}"
        f"  longest {waits[-1]:6.0f} ms. {100 - 100 * len(unpaused) / len(waits):.1f}% met a pause,"
        f" and the others' p99 is {unpaused[len(unpaused) * 99 // 100]:.1f}"
    )


def look_up(nodes: Nodes, orders: Connection) -> None:
    """In a process of its own, so that the load's threads do not delay it. Each order takes the waits so far."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    links = {user: nodes.connect(1) for user in USERS}
    waits: dict[str, list[Span]] = {user: [] for user in USERS}
    while True:
        if orders.poll(GAP_SECONDS):
            orders.recv()
            orders.send(waits)
            waits = {user: [] for user in USERS}
        user, start = random.choice(USERS), time.monotonic()
        query = f"SELECT * FROM features WHERE card_id = {random.randrange(200_000)}"
        post(links[user], "/v1/sql?read_mode=latest", "application/sql", query, user)
        waits[user].append(Span(1000 * start, 1000 * time.monotonic()))


def model(trees: int, dice: random.Random) -> str:
    """A sum of decision trees, added in halves, since a flat sum would be too deep."""

    def tree(depth: int) -> str:
        if not depth:
            return f"{dice.uniform(-0.1, 0.1):.4f}::float8"
        test = f"{dice.choice(['amount::float8', '(merchant_id % 60)', '(card_id % 60)'])} < {dice.uniform(0, 60):.1f}"
        return f"CASE WHEN {test} THEN {tree(depth - 1)} ELSE {tree(depth - 1)} END"

    return tree(TREE_DEPTH) if trees == 1 else f"({model(trees // 2, dice)} + {model(trees - trees // 2, dice)})"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_options(parser, rate=100_000)
    parser.add_argument("--trees", type=int, default=200, help="in the analyst's model, or 0 for none")
    options = parser.parse_args()
    logs = tempfile.TemporaryDirectory(prefix="pauses-", dir=options.dir)
    options.java_option.append(f"-Xlog:safepoint:file={logs.name}/%p:timenanos")
    with logs, scratch_cluster(options) as nodes:
        nodes.sql("CREATE MATERIALIZED VIEW features AS SELECT card_id, count(*), sum(amount) FROM payments GROUP BY 1")
        nodes.sql("CREATE USER service; GRANT SELECT ON features TO service")
        ours, theirs = multiprocessing.Pipe()
        reader = multiprocessing.Process(target=look_up, args=(nodes, theirs), daemon=True)
        reader.start()
        load = Load(nodes, options)

        def timed(label: str, action: Callable[[], object]) -> None:
            load.timed(label, action)
            ours.send(None)
            for user, lookups in ours.recv().items():
                report(user, lookups, pauses_in(logs.name))

        def define() -> None:
            score = model(options.trees, random.Random(options.seed))
            try:
                nodes.sql(f"CREATE MATERIALIZED VIEW scored AS SELECT payment_id FROM payments WHERE {score} > 2")
            except Refused as refusal:
                print(f"  the model was refused: {refusal}")
            time.sleep(2)

        timed("warming up", lambda: time.sleep(options.seconds))
        timed("payments alone", lambda: time.sleep(options.seconds))
        if options.trees:
            timed(f"a model of {options.trees} trees is built", define)
        reader.terminate()
        load.stop()
    return 0


if __name__ == "__main__":
    sys.exit(main())
