"""A transaction that changes a column's type must not be refused because another table is migrated meanwhile."""

import threading

import pytest
from rig import expect, spawn

RETYPE = "BEGIN; ALTER TABLE t ADD x INT; UPDATE t SET x = n; ALTER TABLE t DROP n; ALTER TABLE t RENAME x TO n; COMMIT"


def run(cluster, *others):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)", "CREATE TABLE u (a INT)")
    ended = threading.Event()

    def change_the_other_table():
        session = cluster.session(1)
        while not ended.is_set():
            session.must(*others)

    changing = spawn(change_the_other_table)
    try:
        errors = [cluster.ask(RETYPE).error for _ in range(20)]
    finally:
        ended.set()
    changing.result()
    expect("40001" not in errors, f"the commits got {errors}")
    assert not any(errors)


@pytest.mark.race
def test(cluster):
    run(cluster, "ALTER TABLE u RENAME a TO b", "ALTER TABLE u RENAME b TO a")


def test_control(cluster):
    run(cluster, "INSERT INTO u VALUES (1)")
