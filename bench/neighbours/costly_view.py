#!/usr/bin/env python3
"""Measures what an analyst's costly view, which is inside all limits, does to payments and a fraud rule.

    bench/neighbours/costly_view.py ./dunlin --rate 160000

The view is created under a light load, which then rises at once. It exits with 1 if a write was
refused, or if the view is not back and exact once the load has fallen.
"""

import argparse
import sys
import time

from payments_rig import Load, Nodes, add_options, scratch_cluster

LIGHT_RATE = 2_000
COUNTS = "SELECT status, count(*) FROM payments WHERE {} GROUP BY 1"


def state(nodes: Nodes) -> str:
    return " ".join(map(str, nodes.sql("SELECT state, reason FROM dunlin.queries WHERE name = 'costly'")[0]))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add_options(parser, rate=160_000)
    parser.add_argument("--patterns", type=int, default=12, help="regular expressions in the costly view")
    options = parser.parse_args()
    tests = (f"md5(card_id::text || '{i}') ~ '(ab|cd)+0f{i % 10}[a-c]'" for i in range(options.patterns))
    query = COUNTS.format(" OR ".join(tests))

    def wait() -> None:
        time.sleep(options.seconds)

    with scratch_cluster(options) as nodes:
        for number in range(50):
            nodes.sql(f"CREATE MATERIALIZED VIEW cheap_{number} AS " + COUNTS.format(f"merchant_id = {100 + number}"))
        nodes.sql("CREATE USER analyst; GRANT SELECT ON payments TO analyst; GRANT CREATE ON SCHEMA public TO analyst")
        load = Load(nodes, options)
        load.timed("warming up", wait)
        load.timed("no costly view", wait)
        load.rate = LIGHT_RATE
        nodes.sql("TRUNCATE payments")
        nodes.sql(f"CREATE MATERIALIZED VIEW costly AS {query}", user="analyst")
        load.timed("the costly view, light load", wait)
        refused_before = len(load.refusals)
        load.rate = options.rate
        load.timed("the load rises", lambda: time.sleep(4))
        print(f"  it is {state(nodes)}")
        for _ in range(2):
            load.timed("the load stays", wait)
            print(f"  it is {state(nodes)}")
        load.stop()
        refusals = len(load.refusals) - refused_before
        nodes.sql("DELETE FROM payments WHERE payment_id % 50 <> 0")
        deadline = time.monotonic() + options.patience
        while not state(nodes).startswith("live") and time.monotonic() < deadline:
            time.sleep(1)
        is_exact = state(nodes).startswith("live") and sorted(nodes.sql("TABLE costly")) == sorted(nodes.sql(query))
        print(f"{refusals} writes were refused, and the view is {'back and exact' if is_exact else state(nodes)}")
        return 0 if is_exact and not refusals else 1


if __name__ == "__main__":
    sys.exit(main())
