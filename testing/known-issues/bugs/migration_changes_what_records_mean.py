"""Migrations run while input flows (MG1): a producer that has not changed is read as before, or the migration is refused."""

import time

import rig
from scenes.feed import await_offset

# A table's columns, a migration, and a record. The record is sent before with the amount 1, and after with 2.
CASES = {
    "dropped": ("memo TEXT, coupon TEXT", ["ALTER TABLE dropped DROP memo"], {"memo": "a"}),
    "defaulted": ("state TEXT DEFAULT 'new'", ["ALTER TABLE defaulted ALTER state SET DEFAULT 'open'"], {}),
    "marked": (
        "__deleted TEXT",
        [
            "ALTER SOURCE marked_in SET (paths = '__deleted: __deleted')",
            "ALTER TABLE marked RENAME __deleted TO is_gone",
        ],
        {"__deleted": "true"},
    ),
}


def migrate(cluster, kafka, migrates):
    cluster.found()
    wrong = []
    for table, (columns, migration, fields) in CASES.items():
        kafka.create(table)
        cluster.must(f"CREATE TABLE {table} (id INT PRIMARY KEY, amount INT, {columns})")
        kafka.source(table, table, "json")
        kafka.send(table, 1, {"id": 1, "amount": 1} | fields)
        await_offset(cluster, f"{table}_in", 1)
        assert cluster.must(f"SELECT amount FROM {table}") == [(1,)]
        for statement in migration if migrates else []:
            assert cluster.ask(statement).error in ("", "2BP01")
            time.sleep(1)
        kafka.send(table, 1, {"id": 1, "amount": 2} | fields)
        await_offset(cluster, f"{table}_in", 2)
        if (rows := cluster.must(f"SELECT amount FROM {table}")) != [(2,)]:
            rejects = cluster.must(f"SELECT sqlstate FROM {table}_in_rejects")
            wrong.append(f"{table} has {rows}, and the rejects {rejects}")
    rig.expect(not wrong, "; ".join(wrong))


def test(cluster, kafka):
    migrate(cluster, kafka, True)


def test_control(cluster, kafka):
    migrate(cluster, kafka, False)
