"""A source must get past the small transactions that a killed connector sends again, however many they are."""

from rig import expect, until
from scenes.bank import Bank


def run(cluster, debezium, transactions):
    bank = Bank(cluster, debezium, flush_ms=20_000)  # Connect's default is 60 s.
    bank.follow()
    bank.postgres.must("INSERT INTO accounts VALUES (500, 0)")
    assert bank.agrees(30)
    bank.await_flush()
    for _ in range(transactions):
        bank.postgres.must("UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -9 ELSE 1 END WHERE id <= 10")
    assert bank.agrees(30)
    bank.kill_connect()
    bank.start_connect()
    bank.postgres.must("INSERT INTO accounts VALUES (501, 0)")
    until(lambda: bank.agrees(1) or "whole" in str(bank.state()), 90)
    expect(bank.agrees(20), f"{bank.state()}")


def test(cluster, debezium):
    run(cluster, debezium, 600)


def test_control(cluster, debezium):
    run(cluster, debezium, 60)
