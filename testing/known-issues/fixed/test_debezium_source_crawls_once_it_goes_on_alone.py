"""Sources with `unchecked = 'transactions'`, as 5074c773 required. One that gives up on its family saves one transaction at a time."""

import time

import pytest
from rig import expect, until
from rig.debezium import Debezium
from scenes.bank import COLUMNS, Bank
from scenes.secure_kafka import SecureKafka

TRANSACTIONS = 6000

# It asserts a speed.
pytestmark = pytest.mark.race


def run(cluster, readable="shop.", stalls=False, both=True):
    kafka = SecureKafka(cluster)
    debezium = Debezium(kafka)
    bank = Bank(cluster, debezium, ("a", "b"))
    kafka.set_password("ann", "secret")
    kafka.allow("ann", "READ", "TOPIC", readable)
    time.sleep(1)
    for table in "ab":
        cluster.must(
            f"CREATE TABLE {table} ({COLUMNS} CHECK (balance >= 0))",
            f"CREATE SOURCE {table}_in INTO {table} WITH ({kafka.login('ann', 'secret')}, format = 'debezium',"
            f" topic = 'shop.public.{table}', connector = 'http://{cluster.address(13)}/connectors/shop',"
            f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres', unchecked = 'transactions')",
        )
        assert bank.agrees(60, table)
    if stalls:
        bank.postgres.must("UPDATE b SET balance = -1 WHERE id = 200")
        assert until(lambda: kafka.is_flagged("b"), 60)
    for n in range(TRANSACTIONS):
        update = f"SET balance = balance + 1 WHERE id = {n % 100 + 1}"
        bank.postgres.must(f"UPDATE a {update}; UPDATE b {update}" if both else f"UPDATE a {update}")
    assert until(lambda: len(kafka.read("shop.public.a")) == 200 + TRANSACTIONS, 90, pause=2)

    def saved():
        return cluster.must("SELECT sum(balance) FROM a")[0][0]

    start = time.monotonic()
    until(lambda: saved() == TRANSACTIONS, 45, pause=1)
    print("NOTE", readable, stalls, round(time.monotonic() - start), "s", saved(), bank.state())
    expect(saved() == TRANSACTIONS, f"45 s after Kafka had all, a has {saved()} of {TRANSACTIONS} transactions")


def test_with_the_acl_of_the_release(cluster):
    run(cluster, readable="shop.public.", both=False)


def test_beside_a_stalled_source(cluster):
    run(cluster, stalls=True)


def test_control(cluster):
    run(cluster)
