"""Six tables catch up on large transactions. They show whole, or stall if too large and then pass once parts are accepted."""

import pytest
from rig import expect, until
from scenes.bank import Bank

TABLES = [f"t{i}" for i in range(6)]
COUNTS = "SELECT " + ", ".join(f"(SELECT count(*) FROM {table})" for table in TABLES)


@pytest.mark.parametrize("rows,turns", [(350, 12), (2000, 2)])
@pytest.mark.race
def test(cluster, debezium, rows, turns):
    bank = Bank(cluster, debezium, TABLES, rows=2)
    for table in TABLES:
        bank.follow(table)
    cluster.pause(0, 1, 2)
    for turn in range(1, turns + 1):
        bank.postgres.must(
            ";".join(f"INSERT INTO {t} SELECT {turn * 10000} + generate_series(1, {rows}), 0" for t in TABLES)
        )
    assert until(lambda: len(debezium.kafka.read("shop.public.t5")) > turns * rows, 60)
    cluster.resume(0, 1, 2)
    seen, last = set(), (turns * rows + 2,) * 6
    until(lambda: seen.update(cluster.must(COUNTS)) or last in seen, 30, pause=0.01)
    print("NOTE", sorted(seen), *bank.state(), sep="\nNOTE ")
    expect(all(len(set(counts)) == 1 for counts in seen), f"{seen}")
    if rows == 2000:
        for table in TABLES:
            cluster.must(f"ALTER SOURCE {table}_in SET (unchecked = 'transactions')")
    assert until(lambda: cluster.must(COUNTS) == [last], 60), (cluster.must(COUNTS), bank.state())
