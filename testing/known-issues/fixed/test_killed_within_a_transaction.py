"""Connect is killed between a transaction's two tables, after it has saved an offset there."""

import json
import time

from rig import expect, spawn, until
from scenes.bank import Bank

TOTAL = "SELECT (SELECT sum(balance) FROM a), (SELECT sum(balance) FROM b)"


def test(cluster, debezium):
    bank = Bank(cluster, debezium, ("a", "b", "c"))
    bank.follow("a")
    bank.follow("b")
    bank.postgres.must(
        "BEGIN; UPDATE a SET balance = -1 WHERE id = 1; INSERT INTO c SELECT generate_series(1000, 60000), 0;"
        " UPDATE b SET balance = 1 WHERE id = 1; COMMIT"
    )
    time.sleep(2)
    bank.await_flush()
    bank.await_flush()
    bank.kill_connect()
    print("NOTE b has", len(debezium.kafka.read("shop.public.b")))
    bank.start_connect()
    seen = set()
    # Connect may take minutes to start on a busy machine, and that is not Dunlin's wait.
    in_kafka = spawn(until, lambda: len(debezium.kafka.read("shop.public.b")) > 200, 300)
    until(lambda: seen.update(cluster.must(TOTAL)) or in_kafka.done(), 300, pause=0.01)
    assert in_kafka.result()
    until(lambda: seen.update(cluster.must(TOTAL)) or (-1, 1) in seen, 55, pause=0.01)
    for record in debezium.kafka.read("shop.transaction")[:12]:
        print("NOTE", record.timestamp()[1], json.loads(record.value())["payload"])
    for table in "ab":
        for record in debezium.kafka.read(f"shop.public.{table}")[200:]:
            print("NOTE", record.timestamp()[1], json.loads(record.value())["payload"])
    print("NOTE", seen, bank.state())
    expect(seen - {(0, 0)} == {(-1, 1)}, f"{seen}")
