"""A new view that joins a small table of wide rows on a hot key is built or refused, and stops no node (M1, B13, G19)."""

import pytest
from rig import expect, spawn, until

ROWS = 60_000
VIEW = """CREATE MATERIALIZED VIEW memos AS
          SELECT region, id % 100 AS bucket, count(DISTINCT memo) AS n FROM pay JOIN merchants USING (merchant) GROUP BY 1, 2"""


def create(cluster, merchant, *options):
    cluster.found(3, *options)
    cluster.must(
        "CREATE TABLE merchants (merchant INT PRIMARY KEY, region INT)",
        "INSERT INTO merchants SELECT i, 1 FROM generate_series(0, 999) i",
        "CREATE TABLE pay (id INT PRIMARY KEY, merchant INT, memo TEXT)",
    )
    cluster.load("pay", f"i, {merchant}, repeat(md5(i::text), 32)", ROWS, 2_000)
    assert not until(cluster.stopped, 3)

    created = spawn(cluster.ask, VIEW, seconds=120)
    until(lambda: cluster.stopped() or created.done(), 120)
    stops = []
    while len(stops) < 4 and (stopped := until(cluster.stopped, 25)):
        stops.append(stopped)
        cluster.start(*stopped)
    read = cluster.insist("SELECT sum(n) FROM memos", seconds=40)
    expect(not stops, f"CREATE gave {created.result()}. Nodes stopped, and again if restarted: {stops}. Then: {read}")
    assert read.rows == [(ROWS,)]


@pytest.mark.race
def test(cluster):
    create(cluster, merchant="0")


def test_control(cluster):
    create(cluster, merchant="i % 1000")


def test_control_in_steps(cluster):
    create(cluster, "0", "--build-slices", "16")
