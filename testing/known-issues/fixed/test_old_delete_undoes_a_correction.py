"""A row moved from a to b long ago, and has since been corrected with a higher revision. A new source of a, whose
topic has that old delete, must leave the correction alone."""

import time

from rig import expect, spawn, until

COLUMNS = "(id INT PRIMARY KEY, rev INT NOT NULL, w TEXT)"


def test_correction(cluster, debezium):
    """Key 1 is corrected by SQL, and 2 by a JSON source. The control is 3, which never was in a."""
    postgres, kafka = debezium.postgres, debezium.kafka
    postgres.must(f"CREATE TABLE a {COLUMNS}", f"CREATE TABLE b {COLUMNS}")
    postgres.must("INSERT INTO a VALUES (1, 1, 'a'), (2, 1, 'a')", "INSERT INTO b VALUES (3, 2, 'b')")
    founding = spawn(cluster.found)
    debezium.start("a", "b")
    founding.result()
    postgres.must("DELETE FROM a; INSERT INTO b VALUES (1, 2, 'b'), (2, 2, 'b')")
    postgres.must("INSERT INTO a VALUES (9, 1, 'last')")
    cluster.must(f"CREATE TABLE t {COLUMNS} WITH (revision = 'rev')")

    def follow(table):
        cluster.must(
            f"CREATE SOURCE {table}_in INTO t WITH (brokers = '{kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres', unchecked = 'rows')"
        )

    def rows():
        return cluster.must("SELECT * FROM t ORDER BY id")

    follow("b")
    assert until(lambda: len(rows()) == 3, 60)
    cluster.must("UPDATE t SET rev = 7, w = 'corrected' WHERE id IN (1, 3)")
    kafka.create("fixes")
    kafka.send("fixes", {"id": 2}, {"id": 2, "rev": 7, "w": "corrected"})
    cluster.must(f"CREATE SOURCE fixes INTO t WITH (brokers = '{kafka.address}', format = 'json', topic = 'fixes')")
    right = [(key, 7, "corrected") for key in (1, 2, 3)]
    assert until(lambda: rows() == right, 30), rows()
    follow("a")
    assert until(lambda: len(rows()) == 4, 40), rows()
    time.sleep(2)
    states = cluster.must("SELECT state, lag FROM dunlin.sources")
    assert rows()[2] == right[2], "the control has failed"
    expect(rows()[:3] == right, f"the table has {rows()}. The sources are {states}")
