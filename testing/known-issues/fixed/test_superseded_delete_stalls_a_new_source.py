"""A key is in both a and b, and a's has the higher revision. A new source of a meets an old delete of it, which a later
insert has made moot. It must read on, though b's last event lacks a large value."""

import time

from rig import expect, spawn, until

COLUMNS = "(id INT PRIMARY KEY, rev INT NOT NULL, big TEXT)"


def run(cluster, debezium, size):
    postgres = debezium.postgres
    for table in "ab":
        postgres.must(f"CREATE TABLE {table} {COLUMNS}", f"ALTER TABLE {table} ALTER big SET STORAGE EXTERNAL")
    postgres.must(f"INSERT INTO b VALUES (1, 1, repeat('b', {size}))")
    founding = spawn(cluster.found)
    debezium.start("b")
    founding.result()
    cluster.must(f"CREATE TABLE t {COLUMNS} WITH (revision = 'rev')")

    def follow(table):
        cluster.must(
            f"CREATE SOURCE {table}_in INTO t WITH (brokers = '{debezium.kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres', unchecked = 'rows')"
        )

    def rows():
        return cluster.must("SELECT id, rev, left(big, 1) FROM t ORDER BY 1")

    follow("b")
    postgres.must(*(f"INSERT INTO b VALUES ({key}, 1, 'b')" for key in range(10, 20)), "DELETE FROM b WHERE id > 1")
    postgres.must("INSERT INTO a VALUES (1, 5, 'a')", "DELETE FROM a WHERE id = 1", "UPDATE b SET rev = 2")
    postgres.must("INSERT INTO a VALUES (1, 6, 'a')")
    assert until(lambda: rows() == [(1, 2, "b")], 60), rows()
    assert until(lambda: "shop.public.a" in debezium.kafka.topics(), 30)
    time.sleep(2)
    follow("a")
    postgres.must("INSERT INTO b VALUES (2, 1, 'b')")
    right = [(1, 6, "a"), (2, 1, "b")]
    until(lambda: rows() == right, 25)
    states = cluster.must("SELECT state, lag, last_error FROM dunlin.sources")
    expect(rows() == right, f"the table has {rows()}. The sources are {states}")


def test_large_value(cluster, debezium):
    run(cluster, debezium, 6000)


def test_control(cluster, debezium):
    run(cluster, debezium, 6)
