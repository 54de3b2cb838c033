"""Each transaction writes one row to both tables, so no version may have more rows in one."""

import pytest
from rig import expect, until

COUNTS = "SELECT (SELECT count(*) FROM debits), (SELECT count(*) FROM credits)"


@pytest.mark.race
def test(cluster, debezium):
    cluster.found()
    for table in ("debits", "credits"):
        debezium.postgres.must(f"CREATE TABLE {table} (id INT PRIMARY KEY)", f"INSERT INTO {table} VALUES (0)")
    debezium.start("debits", "credits")
    for table in ("debits", "credits"):
        debezium.follow(table, "id INT PRIMARY KEY")
    assert until(lambda: debezium.agrees(COUNTS), 60)
    for transfer in range(1, 400):
        debezium.postgres.must(f"INSERT INTO debits VALUES ({transfer}); INSERT INTO credits VALUES ({transfer})")
        [(debits, credits)] = cluster.must(COUNTS)
        expect(debits == credits, f"a version has {debits} debits and {credits} credits")
