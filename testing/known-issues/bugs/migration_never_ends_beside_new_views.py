"""Analysts keep creating plain views over a table. A migration of it, whose backfill is longer than their pauses, must still end."""

import time

from rig import expect, spawn


def run(cluster, read_table):
    cluster.found()
    for table in "pay", "other":
        cluster.must(f"CREATE TABLE {table} (id INT PRIMARY KEY, card SMALLINT)")
    cluster.load("pay", "i, i % 1000", 200_000, step=10_000)
    cluster.must("CREATE MATERIALIZED VIEW large AS SELECT card, md5(id::text), count(*) FROM pay GROUP BY 1, 2")
    began = time.monotonic()
    cluster.must("ALTER TABLE pay ALTER card TYPE INT")
    alone = time.monotonic() - began
    patience = max(60, 10 * alone)
    migration = spawn(cluster.ask, "ALTER TABLE pay ALTER card TYPE BIGINT", seconds=patience + 120)
    views, end = 0, time.monotonic() + patience
    while not migration.done() and time.monotonic() < end:
        time.sleep(alone / 15)
        views += 1
        cluster.must(f"CREATE VIEW v{views} AS SELECT count(*) FROM {read_table} WHERE card = {views}", node=1)
    print(alone, views)
    expect(
        migration.done(), f"it took {alone:.1f} s alone, and has not ended in {patience:.0f} s beside {views} new views"
    )
    assert not migration.result().error


def test(cluster):
    run(cluster, "pay")


def test_control(cluster):
    run(cluster, "other")
