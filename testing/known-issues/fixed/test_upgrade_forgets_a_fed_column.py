"""Records have filled the added column b. After DROP a and RENAME b TO a, the dropped column's field must not fill it."""

from contextlib import nullcontext

from rig import expect
from scenes.feed import await_offset
from scenes.shop import before_an_upgrade


def migrate(cluster, kafka, start):
    with start:
        kafka.create("t")
        cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a TEXT)")
        kafka.source("t", "t", "json")
        cluster.must("ALTER TABLE t ADD b INT")
        kafka.send("t", 1, {"id": 1, "a": "7", "b": 1})
        await_offset(cluster, "t_in", 1)
    cluster.must("ALTER TABLE t DROP a", "ALTER TABLE t RENAME b TO a")
    kafka.send("t", 2, {"id": 2, "a": "7"})
    await_offset(cluster, "t_in", 2)
    expect(cluster.must("SELECT a FROM t WHERE id = 2") != [(7,)], "the dropped column's value is in the other")


def test(cluster, kafka):
    migrate(cluster, kafka, before_an_upgrade(cluster))


def test_control(cluster, kafka):
    cluster.found()
    migrate(cluster, kafka, nullcontext())
