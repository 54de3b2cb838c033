"""A lone, named UPDATE whose subquery reads a busy column of its own row must not fail with 40001."""

import threading

import pytest
from rig import expect, spawn

DEBIT = """UPDATE accounts SET balance = balance - 1
           WHERE id = 1 AND 0 < (SELECT count(*) FROM limits WHERE low < balance)"""


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)",
        "CREATE TABLE limits (low INT)",
        "INSERT INTO accounts VALUES (1, 100)",
        "INSERT INTO limits VALUES (0)",
    )
    is_over = threading.Event()
    cluster.callback(is_over.set)

    def credit(session):
        while not is_over.is_set():
            session.ask("UPDATE accounts SET balance = balance + 1 WHERE id = 1")

    for node in range(3):
        spawn(credit, cluster.session(node))
    for sequence in range(1, 6):
        answer = cluster.ask(f"SET write_id = 'till:{sequence}'; {DEBIT}")
        expect(answer.error != "40001", f"it gives {answer}")
        assert answer.tag == "UPDATE 1"
