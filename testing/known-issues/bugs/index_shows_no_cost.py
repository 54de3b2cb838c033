"""dunlin.queries shows an administrator what an index costs, as docs/reference/indexes.md says (MN2)."""

from rig import expect, until
from scenes.users import found


def check(cluster, definition):
    found(cluster, "CREATE TABLE swipes (id INT PRIMARY KEY, card INT)", definition)
    cluster.load("swipes", "i, i % 10", 2000, 1000)
    costs = "SELECT cpu_millis, memory_bytes, lag_versions FROM dunlin.queries WHERE name = 'by_card'"
    assert len(cluster.must(costs)) == 1
    expect(until(lambda: None not in cluster.must(costs)[0], 10), f"its costs are {cluster.must(costs)}")


def test(cluster):
    check(cluster, "CREATE INDEX by_card ON swipes (card)")


def test_control(cluster):
    check(cluster, "CREATE MATERIALIZED VIEW by_card AS SELECT card, id FROM swipes")
