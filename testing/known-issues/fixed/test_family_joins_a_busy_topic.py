"""Sources are created on busy topics with some large transactions, and Connect is killed. No total is wrong, and no false alarm stays."""

import random
import threading
import time

import psycopg2
import pytest
from rig import expect, spawn, until
from scenes.bank import Bank

TOTAL = "SELECT (SELECT sum(balance) FROM a) + (SELECT sum(balance) FROM b), (SELECT sum(balance) FROM b)"


@pytest.mark.race
@pytest.mark.parametrize("partitions", [1, 3])
def test(cluster, debezium, partitions):
    start = debezium.start
    debezium.start = lambda *tables: start(*tables, settings=f"topic.creation.default.partitions={partitions}\n")
    columns = (
        "id INT PRIMARY KEY, balance INT, at TIMESTAMPTZ DEFAULT now(), d DATE DEFAULT '2020-01-02',"
        " ok BOOLEAN DEFAULT true, m NUMERIC(9, 2) DEFAULT 1.5, u UUID DEFAULT gen_random_uuid(), t TEXT DEFAULT repeat('é😀', 90)"
    )
    bank = Bank(cluster, debezium, ("a", "b"), rows=2200, columns=columns)
    done, torn, seen, errors = threading.Event(), [], set(), set()

    def write():
        link = psycopg2.connect(host="127.0.0.1", port=debezium.port, user="postgres")
        while not done.wait(0.15):
            n, x, y = random.choice([1] * 10 + [400]), random.randint(1, 1500), random.randint(1, 1500)
            with link, link.cursor() as cursor:
                cursor.execute(f"UPDATE a SET balance = balance - 1 WHERE id >= {x} AND id < {x + n}")
                cursor.execute(f"UPDATE b SET balance = balance + 1 WHERE id >= {y} AND id < {y + n}")

    def read():
        while not done.is_set():
            for total, of_b in cluster.ask(TOTAL).rows or []:
                seen.add(of_b)
                if total != 0:
                    torn.append((time.strftime("%X"), total))
            errors.update(cluster.ask("SELECT name, last_error FROM dunlin.sources").rows or [])

    def theirs():
        return bank.postgres.must("SELECT sum(balance) FROM b")[0][0]

    spawn(write)
    agrees, bank.agrees = bank.agrees, lambda *_: True
    bank.follow("a")
    time.sleep(5)
    bank.follow("b")
    mark = theirs()
    assert until(lambda: (cluster.must(TOTAL)[0][1] or 0) > mark + 400, 90), bank.state()
    spawn(read)
    for kills in range(3):
        time.sleep(22)
        print("NOTE", time.strftime("%X"), len(seen), max(seen), "of", theirs(), len(torn))
        if kills < 2:
            bank.kill_connect()
            bank.start_connect()
    done.set()
    print("NOTE", *errors, sep="\n")
    assert agrees(90, "a") and agrees(30, "b"), bank.state()
    assert until(lambda: all(state == "running" for state, _ in bank.state()), 30), bank.state()
    assert not any("cannot compare" in cluster.log(node) for node in range(3))
    expect(not torn, f"{torn[:20]}")
