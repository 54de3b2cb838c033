"""A day of `at::timestamp(0)`, or by way of a STRICT function, must leave whole like any other (RT1)."""

import time

from rig import expect, until
from scenes.old import old_launcher

TIMES = "at::timestamp(0)", "wall_time(at)"


def run(cluster, *times):
    cluster.found(3, "--shards-per-node", "1")
    # The horizon will stand in the middle of a day, whatever the time.
    origin = cluster.must("SELECT (now() - interval '12 hours')::timestamp::text")[0][0]
    cluster.must(
        "CREATE FUNCTION wall_time(x TIMESTAMPTZ) RETURNS TIMESTAMP LANGUAGE sql STRICT RETURN x::timestamp",
        "CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '40 days')",
        "INSERT INTO pay SELECT i, now() - (i + 0.5) * interval '1 hour' FROM generate_series(0, 900) i",
    )
    for n, at in enumerate(times):
        cluster.must(
            f"CREATE MATERIALIZED VIEW v{n} AS SELECT date_bin('1 day', {at}, timestamp '{origin}') AS day, count(*) FROM pay GROUP BY 1"
        )

    def totals():
        return {(at, *row) for n, at in enumerate(times) for row in cluster.must(f"SELECT day::text, count FROM v{n}")}

    before = totals()
    cluster.must("ALTER TABLE pay SET (retention = '30 days')")
    assert until(lambda: cluster.must("SELECT count(*) < 760 FROM pay")[0][0], 60)
    time.sleep(2)
    worn = totals() - before
    expect(not worn, f"days with a part of their total: {sorted(worn)}")


def test(cluster):
    run(cluster, *TIMES)


def test_on_5074c773(cluster):
    cluster.launcher = old_launcher()
    run(cluster, *TIMES)


def test_control(cluster):
    run(cluster, "at::timestamp")
