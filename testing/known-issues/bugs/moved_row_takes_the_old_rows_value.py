"""Two of PostgreSQL's tables feed one. One transaction deletes a row with a large value from a, gives b another row of
that key, and sends an event of it that leaves out its own large value. It must not get the deleted row's."""

import time

from rig import expect, spawn, until

COLUMNS = "(id INT PRIMARY KEY, rev INT NOT NULL, big TEXT)"
DELETE = "DELETE FROM a WHERE id = 1"
MOVE = [DELETE, "INSERT INTO b VALUES (1, 1, repeat('new', 2000))", "UPDATE b SET rev = 2 WHERE id = 1"]
RENUMBER = [DELETE, "UPDATE b SET id = 1 WHERE id = 2"]


def run(cluster, debezium, statements, options="", unchecked="", pause=0):
    postgres = debezium.postgres
    for table in "ab":
        postgres.must(f"CREATE TABLE {table} {COLUMNS}", f"ALTER TABLE {table} ALTER big SET STORAGE EXTERNAL")
    postgres.must(
        "INSERT INTO a VALUES (1, 5, repeat('old', 2000))", "INSERT INTO b VALUES (2, 9, repeat('two', 2000))"
    )
    founding = spawn(cluster.found)
    debezium.start("a", "b")
    founding.result()
    cluster.must(f"CREATE TABLE t {COLUMNS} {options}")
    for table in "ab":
        cluster.must(
            f"CREATE SOURCE {table}_in INTO t WITH (brokers = '{debezium.kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres',"
            f" unchecked = 'rows{unchecked}')"
        )
    assert until(lambda: cluster.must("SELECT count(*) FROM t") == [(2,)], 60)
    for statement in statements if pause else [";".join(statements)]:
        postgres.must(statement)
        time.sleep(pause)
    query = "SELECT id, rev, left(big, 3) FROM {} ORDER BY 1"
    right = postgres.must(query.format("b"))
    until(lambda: cluster.must(query.format("t")) == right, 20)
    rows, states = cluster.must(query.format("t")), cluster.must("SELECT state, lag FROM dunlin.sources")
    rejects = cluster.must("SELECT reason FROM b_in_rejects")
    expect(rows == right, f"the table has {rows} for {right}. The sources are {states}, with the rejects {rejects}")


def test(cluster, debezium):
    run(cluster, debezium, RENUMBER, unchecked=", placeholders")


def test_control(cluster, debezium):
    run(cluster, debezium, RENUMBER, unchecked=", placeholders", pause=4)


def test_control_lower_revision(cluster, debezium):
    run(cluster, debezium, MOVE, "WITH (revision = 'rev')")
