"""The changes that a killed connector sends again must be held back, also if the topic's last event was a delete."""

import time

from rig import expect
from scenes.bank import Bank, Watch


def run(cluster, debezium, last):
    bank = Bank(cluster, debezium, flush_ms=20_000)  # Connect's default is 60 s.
    bank.follow()
    cluster.must("CREATE MATERIALIZED VIEW total AS SELECT sum(balance) FROM accounts")
    bank.postgres.must("INSERT INTO accounts VALUES (500, 0)")
    assert bank.agrees(30)
    bank.await_flush()
    for i in range(600):
        bank.postgres.must(
            f"UPDATE accounts SET balance = balance + CASE id WHEN 1 THEN -1 ELSE 1 END WHERE id IN (1, {2 + i % 190})"
        )
    bank.postgres.must(last)
    assert bank.agrees(15)
    time.sleep(3)
    # As when one machine runs both, and is restarted.
    bank.kill_connect()
    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2)
    cluster.await_whole()
    totals = Watch(cluster, "total")
    bank.start_connect()
    bank.postgres.must("INSERT INTO accounts VALUES (501, 0)")
    assert bank.agrees(90), bank.state()
    expect(all(row == ["0"] for row in totals.rows), f"the total is always 0, but a subscriber got {totals.rows}")


def test(cluster, debezium):
    run(cluster, debezium, "DELETE FROM accounts WHERE id = 500")


def test_control(cluster, debezium):
    run(cluster, debezium, "INSERT INTO accounts VALUES (499, 0)")
