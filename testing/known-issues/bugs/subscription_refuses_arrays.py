"""Dunlin has arrays, so a TEXT[] column that is added on both sides, in Dunlin first, must be followed."""

from scenes.pair import Pair


def check(cluster, type_here):
    pair = Pair(cluster)
    pair.postgres.must("CREATE TABLE t (id int PRIMARY KEY)")
    pair.subscribe("TABLE t")
    cluster.must(f"ALTER TABLE t ADD tags {type_here}")
    pair.postgres.must("ALTER TABLE t ADD tags text[]", "INSERT INTO t VALUES (1, '{a,b}')")
    pair.expect_equal("s", "SELECT id, tags::text FROM t")


def test(cluster):
    check(cluster, "TEXT[]")


def test_control(cluster):
    check(cluster, "TEXT")
