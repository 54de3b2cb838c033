"""Under a retention, a day of an EXCEPT ALL or INTERSECT ALL with no group above it must not lose or gain rows by expiry."""

from collections import Counter

import pytest
from rig import expect, until

LEFT = "SELECT at::date AS day, who FROM t WHERE kind < 2"
RIGHT = "SELECT at::date, who FROM t WHERE kind >= 2"


def run(cluster, query):
    cluster.found()
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMPTZ, kind INT, who INT) WITH (event_time = 'at', retention = '30 days')",
        "INSERT INTO t SELECT i, now() - i * INTERVAL '5 min', (i * i / 7) % 4, (i * i * 3 + i / 5) % 61 FROM generate_series(1, 3000) i",
    )
    # Now is about noon of these days, so the horizon falls into the middle of one.
    shift = cluster.must("SELECT extract(hour FROM now())::int - 12")[0][0]
    query = query.replace("at::date", f"(at - INTERVAL '{shift} hours')::date")
    cluster.must(f"CREATE MATERIALIZED VIEW v AS {query}")
    before = Counter(cluster.must("TABLE v"))
    cluster.must("ALTER TABLE t SET (retention = '7 days')")
    assert until(lambda: cluster.must("SELECT count(*) FROM t")[0][0] < 2320, 60)
    after = Counter(cluster.must("TABLE v"))
    days = {row[0] for row in after}
    whole = Counter({row: count for row, count in before.items() if row[0] in days})
    expect(
        after == whole,
        f"the oldest day gained {(after - whole).total()} rows and lost {(whole - after).total()}. "
        f"The view has {after.total()} rows, and its query {len(cluster.must(query))}",
    )


@pytest.mark.parametrize("operation,end", [("EXCEPT ALL", "GROUP BY 1, 2"), ("EXCEPT ALL", ""), ("INTERSECT ALL", "")])
def test(cluster, operation, end):
    run(cluster, f"{LEFT} {operation} {RIGHT} {end}")


def test_control(cluster):
    run(cluster, f"{LEFT} EXCEPT {RIGHT}")
