"""SQ1: an unsorted unnest of 1.8 million pairs of integers, which 5074c773 answers on this heap, is still answered."""

from rig import expect


def run(cluster, order):
    cluster.found()
    cluster.must("CREATE TABLE lists (id INT PRIMARY KEY, a INT[])")
    cluster.load("lists", "i, ARRAY[9, 8, 7, 6, 5, 4, 3, 2, 1, i]", 60000, 20000)
    got = cluster.insist(f"SELECT id, u FROM lists, unnest(a || a || a) u {order}")
    expect(len(got.rows) == 1_800_000, got.message or f"{len(got.rows)} rows")


def test(cluster):
    run(cluster, "")


def test_control(cluster):
    run(cluster, "ORDER BY NULL::int")
