#!/usr/bin/env python3
"""Prints views over the taxi firm of `dunlin operators`, of which hardly two have the same filter."""

import argparse
import random

DISTRICTS = 300
PLATES = 20_000
MEASURES = ["count(*)", "sum(cents)", "min(cents)", "max(cents)", "count(*) FILTER (WHERE cents > 5000)"]


def fares(r: random.Random) -> str:
    low = r.randint(100, 9000)
    return f"cents BETWEEN {low} AND {low + r.randint(200, 3000)}"


def scope(r: random.Random) -> str:
    """About 2% of the trips, on average. An index can answer only the first two kinds."""
    first = r.randrange(DISTRICTS)
    modulus = r.randint(20, 200)
    return r.choice(
        [
            f"district IN ({', '.join(map(str, r.sample(range(DISTRICTS), r.randint(1, 10))))})",
            f"district BETWEEN {first} AND {first + r.randint(1, 20)}",
            f"rider % {modulus} = {r.randrange(modulus)}",
            f"plate LIKE 'cab-{r.randint(10, 199)}%'",
            f"(district = {first} OR plate = 'cab-{r.randrange(PLATES)}')",
        ]
    )


def query(r: random.Random) -> str:
    where = f"{fares(r)} AND {scope(r)}"
    window = f"date_trunc('{r.choice(['minute', 'hour'])}', date_time) AS window_start"
    measures = ", ".join(f"{m} AS m{i}" for i, m in enumerate(r.sample(MEASURES, r.randint(1, 3))))
    kind = r.random()
    if kind < 0.1:
        return f"SELECT id, rider, cents FROM trips WHERE {where} AND id % 10 = {r.randrange(10)}"
    if kind < 0.25:
        source = "trips t JOIN riders r ON r.id = t.rider"
        return f"SELECT {r.choice(['home', 'tier'])}, {window}, {measures} FROM {source} WHERE {where} GROUP BY 1, 2"
    return f"SELECT {r.choice(['district', 'district', 'rider', 'plate'])}, {window}, {measures} FROM trips WHERE {where} GROUP BY 1, 2"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=3000)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    r = random.Random(args.seed)
    for number in range(1, args.count + 1):
        print(f"CREATE MATERIALIZED VIEW own_{number:04d} AS {query(r)};")


if __name__ == "__main__":
    main()
