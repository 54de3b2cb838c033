#!/usr/bin/env python3
"""Measures what a correction that revises very many joined rows does to payments, and to a rule that does not read it.

    bench/neighbours/storm.py ./dunlin --payments 1000000

One card has that many payments, and its tier changes. It exits with 1 if a write was refused, or
if a subscriber of a view over the join does not get the change.
"""

import argparse
import contextlib
import sys
import threading
import time
from functools import partial

from payments_rig import Load, Nodes, add_options, scratch_cluster

FLEET_CARD = -1
ROWS_A_WRITE = 100_000
JOIN = "FROM payments JOIN cards USING (card_id)"
VIEWS = [
    f"SELECT tier, status, count(*) {JOIN} GROUP BY 1, 2",
    *(f"SELECT tier, merchant_id, sum(amount), max(amount) {JOIN} WHERE amount > {n} GROUP BY 1, 2" for n in range(4)),
    *(
        f"SELECT tier, event_time, count(DISTINCT merchant_id) {JOIN} WHERE amount > {n} GROUP BY 1, 2"
        for n in range(4)
    ),
]


def fill(nodes: Nodes, count: int) -> None:
    nodes.sql("CREATE TABLE cards (card_id BIGINT PRIMARY KEY, tier INT NOT NULL)")
    nodes.sql(f"INSERT INTO cards SELECT card, 0 FROM generate_series({FLEET_CARD}, 199999) card")
    for first in range(0, count, ROWS_A_WRITE):
        nodes.sql(
            f"INSERT INTO payments SELECT 1e15::bigint + i, {FLEET_CARD}, i % 20000, i % 90, 'approved',"
            f" TIMESTAMP '2020-01-01' + i % 600 * INTERVAL '1 minute'"
            f" FROM generate_series({first}, {min(count, first + ROWS_A_WRITE) - 1}) i"
        )
    for number, query in enumerate(VIEWS):
        nodes.sql(f"CREATE MATERIALIZED VIEW joined_{number} AS {query}")


def follow(nodes: Nodes, view: str, tiers: set[int]) -> None:
    """Notes each tier that comes, until the subscription ends."""
    with contextlib.closing(nodes.connect(1)) as link, contextlib.suppress(OSError):
        link.request("GET", f"/v1/subscribe/{view}?snapshot=false")
        for line in link.getresponse():
            if b'"tier":' in line:
                tiers.add(int(line.partition(b'"tier":')[2].partition(b",")[0]))
            elif b'"code":' in line:
                print(f"  the subscription to {view} has ended: {line.decode().strip()}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_options(parser, rate=30_000)
    parser.add_argument("--payments", type=int, default=1_000_000, help="of the card that changes")
    parser.add_argument("--storms", type=int, default=2)
    options = parser.parse_args()
    tiers: set[int] = set()

    def storm(tier: int) -> None:
        deadline = time.monotonic() + options.patience
        nodes.sql(f"UPDATE cards SET tier = {tier} WHERE card_id = {FLEET_CARD}")
        while tier not in tiers and time.monotonic() < deadline:
            time.sleep(0.02)
        time.sleep(1)

    with scratch_cluster(options) as nodes:
        fill(nodes, options.payments)
        threading.Thread(target=follow, args=(nodes, "joined_0", tiers), daemon=True).start()
        load = Load(nodes, options)
        load.timed("warming up", lambda: time.sleep(options.seconds))
        refused_before = len(load.refusals)
        load.timed("no storm", lambda: time.sleep(options.seconds))
        for tier in range(1, options.storms + 1):
            load.timed("a storm, and a second more", partial(storm, tier))
            load.timed("after it", lambda: time.sleep(options.seconds / 2))
        load.stop()
        refusals = len(load.refusals) - refused_before
        print(f"{refusals} writes were refused, and {len(tiers - {0})} of {options.storms} changes came")
        return 0 if options.storms in tiers and not refusals else 1


if __name__ == "__main__":
    sys.exit(main())
