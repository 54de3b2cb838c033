"""A source from before an upgrade must not save other values than it is sent. It does say that it has."""

from rig import expect, until
from scenes.shop import before_an_upgrade


def check(cluster, kafka, sent):
    assert until(lambda: kafka.is_flagged("t"), 60)
    saved = until(lambda: cluster.must("SELECT v::text FROM t WHERE id = 2"), 15)
    expect(saved in ([], [(sent,)]), f"{sent} is {saved}")


def test_nanoseconds(cluster, kafka):
    kafka.create("t")
    with before_an_upgrade(cluster):
        cluster.must("CREATE TABLE t (id INT PRIMARY KEY, v TIMESTAMP)")
        kafka.source("t", "t", "json")
    sent = "2026-12-31 23:59:59.9999999"
    kafka.send("t", 2, {"id": 2, "v": sent})
    check(cluster, kafka, sent)


def test_bits(cluster, kafka, debezium):
    debezium.postgres.must("CREATE TABLE t (id INT PRIMARY KEY, v BIT(8))", "INSERT INTO t VALUES (1)")
    debezium.start("t")
    with before_an_upgrade(cluster):
        debezium.follow("t", "id INT PRIMARY KEY, v TEXT")
    debezium.postgres.must("INSERT INTO t VALUES (2, '10100000')")
    check(cluster, kafka, "10100000")
