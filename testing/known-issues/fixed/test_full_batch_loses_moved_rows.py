"""Pairs of PostgreSQL's tables each feed one, with no transaction metadata. Rows move within a pair, in one transaction
each, which deletes first. The sources meet those events as a backlog, which fills their batches."""

import time

import pytest
from rig import expect, spawn, until

COLUMNS, ROWS, TABLES = "(id INT PRIMARY KEY, n INT)", 1500, "tuvw"
SOURCES = [f"{table}{side}" for table in TABLES for side in "ab"]


def load(cluster, debezium, how, heap="256m", has_metadata=False):
    postgres, kafka = debezium.postgres, debezium.kafka
    for name in SOURCES:
        postgres.must(f"CREATE TABLE {name} {COLUMNS}")
        postgres.must(f"INSERT INTO {name} SELECT i, 0 FROM generate_series({' ab'.index(name[1])}, {ROWS}, 2) i")
    founding = spawn(cluster.found, heap=heap)
    debezium.start(*SOURCES, settings=f"\nprovide.transaction.metadata={str(has_metadata).lower()}\n")
    founding.result()

    def move():
        for t in TABLES:
            postgres.must(f"""DO $$ BEGIN FOR i IN 1..{ROWS} LOOP
              IF i % 2 = 1 THEN DELETE FROM {t}a WHERE id = i; INSERT INTO {t}b VALUES (i, 1);
              ELSE DELETE FROM {t}b WHERE id = i; INSERT INTO {t}a VALUES (i, 1); END IF; COMMIT; END LOOP; END $$""")
        assert until(lambda: len(kafka.read(f"shop.public.{SOURCES[-1]}")) == 2 * ROWS, 120, 2)

    def await_offsets(each):
        assert until(
            lambda: cluster.must("SELECT sum(next_offset) FROM dunlin.sources") == [(each * len(TABLES),)], 180
        )

    if how == "created":
        move()
    for name in SOURCES:
        cluster.must(
            f"CREATE TABLE IF NOT EXISTS {name[0]} {COLUMNS}",
            f"CREATE SOURCE {name} INTO {name[0]} WITH (brokers = '{kafka.address}', format = 'debezium',"
            f" topic = 'shop.public.{name}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres',"
            " unchecked = 'transactions')",
        )
    if how == "restart":
        await_offsets(ROWS)
        cluster.kill(0, 1, 2)
        move()
        cluster.start(0, 1, 2)
    await_offsets(4 * ROWS)
    time.sleep(3)
    lost = [ROWS - cluster.must(f"SELECT count(*) FROM {table} WHERE n = 1")[0][0] for table in TABLES]
    states = cluster.must("SELECT DISTINCT state FROM dunlin.sources")
    expect(not any(lost), f"the tables have lost {lost} of {ROWS} moved rows each, and the sources are {states}")


@pytest.mark.race
@pytest.mark.parametrize("how", ["created", "restart"])
def test(cluster, debezium, how):
    load(cluster, debezium, how)


def test_control(cluster, debezium):
    """The whole backlog fits in one batch."""
    load(cluster, debezium, "restart", heap="3g")
