"""The oldest window of a new view over a pre-aggregated join has all the rows that its table still has (R2)."""

from rig import expect, until

TOTALS = "SELECT date_bin('{}', at, '{}'), count(*) FROM pay JOIN shops USING (shop) GROUP BY 1"


def run(cluster, query):
    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, shop INT, at TIMESTAMPTZ)",
        "CREATE TABLE shops (shop INT PRIMARY KEY)",
        "INSERT INTO shops VALUES (0), (1)",
        "INSERT INTO pay SELECT i, i % 2, now() - (2 * i + 1) * INTERVAL '30 min' FROM generate_series(0, 799) i",
    )
    # So the horizon falls into the middle of a shift, and of a day that is still within the retention.
    origin = cluster.must("SELECT (now() - INTERVAL '12 hours')::text")[0][0]
    cluster.must(
        f"CREATE MATERIALIZED VIEW shifts AS {query.format('8 hours', origin)}",
        "ALTER TABLE pay SET (event_time = 'at', retention = '30 days')",
    )
    assert until(lambda: cluster.must("SELECT count(*) FROM pay") == [(728,)], 60)
    daily = query.format("1 day", origin)
    cluster.must(f"CREATE MATERIALIZED VIEW days AS {daily}")
    view, right = min(cluster.must("TABLE days")), min(cluster.must(daily))
    expect(view == right, f"the oldest day is {view}, and its query gives {right}")


def test(cluster):
    run(cluster, TOTALS)


def test_control(cluster):
    run(cluster, TOTALS.replace("count(*)", "count(*), min(at)"))
