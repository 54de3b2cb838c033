"""With no transaction metadata, rows move from a to b, and begin at a lower revision there. The deleted rows must go,
and an update that leaves out its large value must not get theirs."""

import time

import pytest
from rig import expect, spawn, until

COLUMNS = "(id INT PRIMARY KEY, rev INT NOT NULL, big TEXT)"


def move(cluster, debezium, revision, is_updated):
    postgres = debezium.postgres
    for table in "ab":
        postgres.must(f"CREATE TABLE {table} {COLUMNS}", f"ALTER TABLE {table} ALTER big SET STORAGE EXTERNAL")
    postgres.must("INSERT INTO a SELECT g, 2, repeat('old', 2000) FROM generate_series(1, 30) g")
    postgres.must("INSERT INTO b VALUES (0, 1, 'new')")
    founding = spawn(cluster.found)
    debezium.start("a", "b", settings="provide.transaction.metadata=false\n")
    founding.result()
    cluster.must(f"CREATE TABLE t {COLUMNS} WITH (revision = 'rev')")
    for table in "ab":
        cluster.must(
            f"CREATE SOURCE {table}_in INTO t WITH (brokers = '{debezium.kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres',"
            " unchecked = 'rows, transactions')"
        )
    assert until(lambda: cluster.must("SELECT count(*) FROM t") == [(31,)], 60)
    for key in range(1, 31):
        postgres.must(f"DELETE FROM a WHERE id = {key}; INSERT INTO b VALUES ({key}, {revision}, repeat('new', 2000))")
        if is_updated:
            postgres.must(f"UPDATE b SET rev = rev + 1 WHERE id = {key}")
        time.sleep(0.3)
    query = "SELECT id, rev, left(big, 3) FROM {} ORDER BY 1"
    right = postgres.must(query.format("b"))
    until(lambda: cluster.must(query.format("t")) == right, 12)
    wrong = sorted(set(cluster.must(query.format("t"))) - set(right))
    missing = {row[0] for row in right} - {row[0] for row in cluster.must(query.format("t"))}
    states = cluster.must("SELECT state, lag FROM dunlin.sources")
    rejects = cluster.must("SELECT reason FROM b_in_rejects")
    expect(not wrong and not missing, f"wrong: {wrong}, missing: {missing}. Sources {states}, rejects {rejects}")


@pytest.mark.race
@pytest.mark.parametrize("is_updated", [False, True])
def test(cluster, debezium, is_updated):
    move(cluster, debezium, 1, is_updated)


def test_control(cluster, debezium):
    move(cluster, debezium, 2, True)
