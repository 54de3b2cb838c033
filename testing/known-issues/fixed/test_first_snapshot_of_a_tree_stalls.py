"""A sink's empty table refers to itself. A first snapshot that satisfies the foreign key must arrive at the first try."""

from rig import expect, until
from scenes.pair import Pair


def run(cluster, count):
    pair = Pair(cluster)
    pair.postgres.must("CREATE TABLE copy (id int PRIMARY KEY, boss int REFERENCES copy, name text)")
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, boss INT, name TEXT)",
        f"INSERT INTO t SELECT i, nullif(i / 2, 0), md5(i::text) FROM generate_series(1, {count}) i",
        pair.sink("t"),
    )
    counts = ("SELECT count(*) FROM t", "SELECT count(*) FROM copy")
    until(lambda: pair.is_stalled("k") or pair.agree(*counts), 30, pause=0.02)
    expect(pair.agree(*counts), f"the sink shows {pair.state('k')}")


def test(cluster):
    run(cluster, 20_000)


def test_control(cluster):
    run(cluster, 1_000)
