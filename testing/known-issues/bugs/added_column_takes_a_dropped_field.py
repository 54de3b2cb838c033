"""A dropped column's values must not fill another column that is given its name."""

from rig import expect
from scenes.feed import await_offset


def rename(cluster, kafka, kind):
    cluster.found()
    kafka.create("t")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a INT)", f"ALTER TABLE t ADD b {kind}")
    kafka.source("t", "t", "json")
    cluster.must("ALTER TABLE t DROP a", "ALTER TABLE t RENAME b TO a")
    kafka.send("t", 1, {"id": 1, "a": 5})
    await_offset(cluster, "t_in", 1)
    expect(cluster.must("TABLE t") != [(1, 5)], "the column has the dropped one's value")


def test(cluster, kafka):
    rename(cluster, kafka, "BIGINT")


def test_control(cluster, kafka):
    rename(cluster, kafka, "INT")
