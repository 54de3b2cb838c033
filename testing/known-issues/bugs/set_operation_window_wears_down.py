"""A day of an EXCEPT or INTERSECT must leave whole, as the manual says of "a set operation" (RT1)."""

import time

from rig import expect, until
from scenes.old import old_launcher


def run(cluster, *operations):
    cluster.found(3, "--shards-per-node", "1")
    # The horizon will stand in the middle of a day, whatever the time.
    origin = cluster.must("SELECT (now() - interval '12 hours')::text")[0][0]
    side = f"SELECT date_bin('1 day', at, timestamptz '{origin}') AS day, card FROM pay"
    cluster.must(
        "CREATE TABLE pay (card INT PRIMARY KEY, refunded BOOLEAN, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '40 days')",
        "INSERT INTO pay SELECT i, i % 2 = 0, now() - (i + 0.5) * interval '1 hour' FROM generate_series(0, 900) i",
    )
    for n, operation in enumerate(operations):
        cluster.must(
            f"CREATE MATERIALIZED VIEW v{n} AS SELECT day, count(*) FROM ({side} {operation} {side} WHERE refunded) x GROUP BY 1"
        )

    def totals():
        return {
            (how, *row)
            for n, how in enumerate(operations)
            for row in cluster.must(f"SELECT day::text, count FROM v{n}")
        }

    before = totals()
    cluster.must("ALTER TABLE pay SET (retention = '30 days')")
    assert until(lambda: cluster.must("SELECT count(*) < 760 FROM pay")[0][0], 60)
    time.sleep(2)
    worn = totals() - before
    expect(not worn, f"days with a part of their total: {sorted(worn)}")


ALL = "EXCEPT", "INTERSECT", "EXCEPT ALL", "INTERSECT ALL"


def test(cluster):
    run(cluster, *ALL)


def test_on_5074c773(cluster):
    cluster.launcher = old_launcher()
    run(cluster, *ALL)


def test_control(cluster):
    run(cluster, "UNION", "UNION ALL")
