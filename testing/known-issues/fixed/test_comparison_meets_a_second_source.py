"""Pairs of PostgreSQL's tables each feed one, through the example's connector. A pair's second source is created some
seconds after the first, whose comparison of rows still waits for a heartbeat. It must not call the second's rows left
over."""

import time

import pytest
from rig import expect, spawn, until

COLUMNS, TABLES = "(id INT PRIMARY KEY, n INT)", "stuvwx"


def create_pairs(cluster, debezium, pause):
    names = [table + side for table in TABLES for side in "ab"]
    for name in names:
        debezium.postgres.must(f"CREATE TABLE {name} {COLUMNS}", f"INSERT INTO {name} VALUES ({ord(name[1])}, 0)")
    founding = spawn(cluster.found)
    debezium.start(*names)
    founding.result()

    def follow(name, count):
        cluster.must(
            f"CREATE TABLE IF NOT EXISTS {name[0]} {COLUMNS}",
            f"CREATE SOURCE {name} INTO {name[0]} WITH (brokers = '{debezium.kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{name}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres')",
        )
        assert until(lambda: cluster.must(f"SELECT count(*) FROM {name[0]}") == [(count,)], 60)

    for table in TABLES:
        # Any write to the database's log, as in a database that is in use.
        debezium.postgres.must("SELECT pg_current_xact_id()")
        follow(table + "a", 1)
        time.sleep(pause)
        follow(table + "b", 2)
    time.sleep(20)
    told = cluster.must("SELECT name, left(last_error, 50) FROM dunlin.sources WHERE state = 'stalled'")
    expect(not told, f"all tables are right, but these sources show as stalled: {told}")


@pytest.mark.race
def test(cluster, debezium):
    create_pairs(cluster, debezium, 2)


def test_control(cluster, debezium):
    create_pairs(cluster, debezium, 15)
