"""Transfers between two tables keep their total in every version, with no check waived, while Connect and nodes are killed."""

import random
import threading
import time

import psycopg2
import pytest
from rig import expect, spawn
from scenes.bank import Bank

TOTAL = "SELECT (SELECT sum(balance) FROM a) + (SELECT sum(balance) FROM b), (SELECT sum(balance) FROM b)"


@pytest.mark.race
@pytest.mark.parametrize("partitions", [1, 3])
def test(cluster, debezium, partitions):
    start = debezium.start
    debezium.start = lambda *tables: start(*tables, settings=f"topic.creation.default.partitions={partitions}\n")
    bank = Bank(cluster, debezium, ("a", "b"), flush_ms=20_000)
    bank.follow("a")
    bank.follow("b")
    done, torn, seen, errors = threading.Event(), [], set(), set()

    def write():
        link = psycopg2.connect(host="127.0.0.1", port=debezium.port, user="postgres")
        while not done.wait(0.01):
            n, x, y = random.choice([1, 1, 2, 3, 10]), random.randint(1, 150), random.randint(1, 150)
            other = random.choice("abb")
            with link, link.cursor() as cursor:
                cursor.execute(f"UPDATE a SET balance = balance - 1 WHERE id >= {x} AND id < {x + n}")
                cursor.execute(f"UPDATE {other} SET balance = balance + 1 WHERE id >= {y} AND id < {y + n}")
                if n == 3:
                    cursor.execute("INSERT INTO b VALUES (900, 77); DELETE FROM b WHERE id = 900")

    def read():
        while not done.is_set():
            node = random.randrange(3)
            for total, of_b in cluster.ask(TOTAL, node, seconds=5).rows or []:
                seen.add(of_b)
                if total != 0:
                    torn.append((time.strftime("%X"), total))
            if random.random() < 0.05:
                errors.update(cluster.ask("SELECT name, last_error FROM dunlin.sources", node, seconds=5).rows or [])

    def note(what):
        [(theirs,)] = bank.postgres.must("SELECT sum(balance) FROM b")
        print("NOTE", time.strftime("%X"), what, len(seen), max(seen, default=0), "of", theirs, len(torn))

    spawn(write), spawn(read)
    time.sleep(12)
    note("calm")
    bank.kill_connect()
    bank.start_connect()
    time.sleep(35)
    note("after Connect")
    for node in range(3):
        cluster.kill(node)
        time.sleep(6)
        cluster.start(node)
        cluster.await_whole()
        time.sleep(3)
        note(f"after node {node}")
    time.sleep(15)
    note("end")
    done.set()
    print("NOTE", *errors, sep="\n")
    assert bank.agrees(90, "a") and bank.agrees(30, "b"), bank.state()
    note("equal")
    expect(not torn, f"{torn[:20]}")
