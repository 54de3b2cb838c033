"""A window's key is NULL where a grouping set leaves it out, as in PostgreSQL 18 (B4)."""

from rig import expect


def run(cluster, key):
    cluster.found()
    cluster.must("CREATE TABLE b (y INT)", "INSERT INTO b VALUES (3)")
    rows = cluster.must(f"SELECT {key}, count(*) OVER (PARTITION BY {key}) FROM b GROUP BY ROLLUP ({key})")
    expect(set(rows) == {(3, 1), (None, 1)}, f"it gave {rows}")


def test(cluster):
    run(cluster, "(SELECT max(y) FROM b)")


def test_control(cluster):
    run(cluster, "y")
