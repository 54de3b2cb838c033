"""Two of PostgreSQL's tables feed one, and rows move between them in one transaction each. The connector has
Debezium's default of no transaction metadata, so the sources have unchecked = 'transactions'."""

import random
import time

from rig import expect, spawn, until

COLUMNS, ROWS = "(id INT PRIMARY KEY, n INT)", 500


def load(cluster, debezium, has_metadata):
    postgres = debezium.postgres
    postgres.must(f"CREATE TABLE a {COLUMNS}", f"CREATE TABLE b {COLUMNS}", "INSERT INTO b VALUES (-1, 0)")
    postgres.must(f"INSERT INTO a SELECT i, 0 FROM generate_series(1, {ROWS}) i", "SET synchronous_commit = off")
    founding = spawn(cluster.found)
    debezium.start("a", "b", settings=f"\nprovide.transaction.metadata={str(has_metadata).lower()}\n")
    founding.result()
    cluster.must(f"CREATE TABLE t {COLUMNS}")
    for table in "ab":
        cluster.must(
            f"CREATE SOURCE {table}_in INTO t WITH (brokers = '{debezium.kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres',"
            " unchecked = 'transactions')"
        )
    assert until(lambda: cluster.must("SELECT count(*) FROM t") == [(ROWS + 1,)], 60)
    for key in random.sample(range(1, ROWS + 1), ROWS):
        postgres.must(f"DELETE FROM a WHERE id = {key}; INSERT INTO b VALUES ({key}, 1)")
        time.sleep(0.02)
    assert until(lambda: cluster.must("SELECT sum(next_offset) FROM dunlin.sources") == [(4 * ROWS + 1,)], 120)
    time.sleep(3)
    moved = cluster.must("SELECT count(*) FROM t WHERE n = 1")[0][0]
    states = cluster.must("SELECT state FROM dunlin.sources")
    expect(moved == ROWS, f"{ROWS - moved} of {ROWS} moved rows are lost, and the sources are {states}")


def test(cluster, debezium):
    load(cluster, debezium, False)


def test_control(cluster, debezium):
    load(cluster, debezium, True)
