#!/usr/bin/env python3
"""Measures what one definition costs among few views and among many, and what a stream of them does to a rule.

    bench/neighbours/definitions.py ./dunlin --views 300,3000,30000

At each size it creates, replaces and drops views in turn, five a second, while payments flow.
"""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from payments_rig import Load, Nodes, add_options, scratch_cluster

CHANGES_A_SECOND = 5
SHAPES = [
    "SELECT payment_id, amount FROM payments WHERE merchant_id = {n} AND amount > 900",
    "SELECT status, count(*) FROM payments WHERE merchant_id = {n} GROUP BY 1",
    "SELECT card_id FROM payments WHERE status = 'declined' GROUP BY 1 HAVING sum(amount) > {n}000",
]


def create(name: str, number: int) -> str:
    return f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS " + SHAPES[number % len(SHAPES)].format(n=100 + number)


def change_views(nodes: Nodes, user: str, seconds: float, waits: list[float]) -> None:
    """An open loop. Each wait counts from when the change was due, until its view is live."""

    def make(due: float, statement: str) -> None:
        time.sleep(max(0, due - time.monotonic()))
        nodes.sql(statement, user)
        waits.append(1000 * (time.monotonic() - due))

    def life(first: int) -> None:
        name, number = f"passing_{first}", 50_000 + first + first // 3
        steps = [create(name, number), create(name, number + 3_000), f"DROP MATERIALIZED VIEW {name}"]
        for step, statement in enumerate(steps):
            make(start + (first + step * len(steps)) / CHANGES_A_SECOND + step / CHANGES_A_SECOND, statement)

    start = time.monotonic()
    with ThreadPoolExecutor(64) as pool:
        list(pool.map(life, range(0, int(seconds * CHANGES_A_SECOND), 3)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_options(parser, rate=5_000)
    parser.add_argument("--views", default="300,3000,30000", help="the sizes of the catalog, ascending")
    parser.add_argument("--as-analyst", action="store_true", help="define all views as an ordinary user")
    options = parser.parse_args()
    user = "analyst" if options.as_analyst else "admin"
    with scratch_cluster(options) as nodes:
        nodes.sql("CREATE USER analyst; GRANT SELECT ON payments TO analyst; GRANT CREATE ON SCHEMA public TO analyst")
        nodes.sql("ALTER TABLE payments SET (event_time = 'event_time', retention = '6 hours', timezone = 'UTC')")
        count = 0
        for size in map(int, options.views.split(",")):
            nodes.sql("TRUNCATE payments")
            start = time.monotonic()
            with ThreadPoolExecutor(48) as pool:
                list(pool.map(lambda n: nodes.sql(create(f"standing_{n}", n), user), range(count, size)))
            print(f"{size - count} more views took {time.monotonic() - start:.1f} s")
            count = size
            load = Load(nodes, options)
            load.timed("warming up", partial(change_views, nodes, user, options.seconds, []))
            load.timed(f"{size} views", lambda: time.sleep(options.seconds))
            waits: list[float] = []
            load.timed(f"{size} views, changing", partial(change_views, nodes, user, options.seconds, waits))
            print(f"  a change took {sorted(waits)[len(waits) // 2]:.0f} ms at p50, and at most {max(waits):.0f}")
            load.stop()
    return 0


if __name__ == "__main__":
    sys.exit(main())
