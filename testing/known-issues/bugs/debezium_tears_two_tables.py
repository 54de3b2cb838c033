"""Transfers between two tables of Debezium's database keep their total. No version of Dunlin's copies may have another."""

import pytest
from rig import expect, until

COLUMNS = "id INT PRIMARY KEY, n INT"
BOTH = "SELECT (SELECT sum(n) FROM debits), (SELECT sum(n) FROM credits)"


@pytest.mark.race
def test(cluster, debezium) -> None:
    cluster.found()
    for table in ("debits", "credits"):
        debezium.postgres.must(
            f"CREATE TABLE {table} ({COLUMNS})", f"INSERT INTO {table} SELECT generate_series(1, 200), 0"
        )
    debezium.start("debits", "credits")
    for table in ("debits", "credits"):
        debezium.follow(table, COLUMNS)
    assert until(lambda: debezium.agrees(BOTH), 60)

    def is_at(total: int) -> bool:
        [(debits, credits)] = cluster.must(BOTH)
        expect(debits == credits, f"a version has debits of {debits}, and credits of {credits}")
        return debits == total

    for step in range(1, 31):
        debezium.postgres.must("WITH d AS (UPDATE debits SET n = n + 1) UPDATE credits SET n = n + 1")
        assert until(lambda: is_at(200 * step), 60, pause=0)
