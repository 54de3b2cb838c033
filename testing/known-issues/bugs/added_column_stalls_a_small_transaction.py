"""While Dunlin has a column that Debezium's table lacks, a transaction that deletes a key and inserts it again must pass."""

from rig import expect
from scenes.bank import Bank


def run(cluster, debezium, adds):
    bank = Bank(cluster, debezium)
    bank.follow()
    if adds:  # In the manual's order.
        cluster.must("ALTER TABLE accounts ADD COLUMN note TEXT")
    bank.postgres.must("UPDATE accounts SET balance = 1 WHERE id < 3")
    assert bank.agrees(30), bank.state()
    bank.postgres.must("BEGIN; DELETE FROM accounts WHERE id = 7; INSERT INTO accounts VALUES (7, 70); COMMIT")
    if adds:
        bank.agrees(8)
        print("NOTE", bank.state())
        bank.postgres.must("ALTER TABLE accounts ADD COLUMN note TEXT")
    expect(bank.agrees(20), f"{bank.state()}")


def test(cluster, debezium):
    run(cluster, debezium, True)


def test_control(cluster, debezium):
    run(cluster, debezium, False)
