import os
import random
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import closing
from pathlib import Path

import dunlin
import psycopg
import pytest
from rig import spawn, until
from scenes import restores

ROOT = Path(__file__).parents[3]
PAY = "CREATE TABLE pay (id INT PRIMARY KEY, card INT, amount INT)"
UPSERT = (
    "INSERT INTO pay (id, card, amount) VALUES (%s, %s, %s) ON CONFLICT (id) DO UPDATE SET amount = excluded.amount"
)


def run(db, *statements):
    """Gives a version that holds them."""
    for statement in statements:
        db.write(statement)
    return db.write("INSERT INTO marks VALUES (1) RETURNING _version").rows[0][0]


class Follower:
    """Keeps a second copy from the changes alone, and checks each against what it replaces."""

    def __init__(self, db, relation, **how):
        self.db, self.relation, self.told = db, relation, dict(how.get("rows", {}))
        self.updates = db.follow(relation, **how)
        self.last, self.changes = None, []
        self.reach(0)

    def reach(self, version):
        while self.last is None or self.last.version < version:
            before, self.last = self.last, next(self.updates)
            assert before is None or before.version <= self.last.version
            for change in self.last.changes:
                assert repr(self.told.pop(change.key, None)) == repr(change.before)
                if change.after is not None:
                    self.told[change.key] = change.after
            self.changes += self.last.changes
        assert sorted(map(repr, self.told.items())) == sorted(map(repr, self.last.rows.items()))
        return sorted(self.last.rows.values(), key=repr)

    def check(self, version):
        assert repr(self.reach(version)) == repr(sorted(self.db.read(f"TABLE {self.relation}"), key=repr))


def test_a_key_makes_each_kind_of_write_count_once(db, login):
    run(db, PAY)
    name = login["options"][-20:].replace("=", "")
    for _ in range(2):
        db.insert("pay", ["id", "card", "amount"], iter([(1, 7, 10), (2, 7, None)]), key=f"{name}:1")
        saved = db.write("UPDATE pay SET amount = amount + %s WHERE id = 1 RETURNING amount", [5], key=f"{name}:2")
        assert (saved.count, saved.rows) == (1, [(15,)])
        assert db.transact(lambda c: c.execute("UPDATE pay SET card = card + 1").rowcount, key=f"{name}:3") == 2
    assert db.lookup("pay", id=1) == {"id": 1, "card": 8, "amount": 15}
    assert db.lookup("pay", id=3) is None


def test_bad_input_fails_at_once_and_saves_nothing(db):
    run(db, PAY, "INSERT INTO pay VALUES (1, 7, 1), (2, 7, 1)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        db.insert("pay", ["id"], [(3,), (1,)])
    with pytest.raises(psycopg.errors.CardinalityViolation):
        db.lookup("pay", card=7)
    with pytest.raises(psycopg.errors.UndefinedTable):
        next(db.follow("nothing"))
    with pytest.raises(ValueError):
        db.follow("pay", position="1:0")
    assert db.read("SELECT count(*) FROM pay") == [(2,)]


def test_names_and_values_stay_text(db):
    table, column, value = 'a"b %s;', "x%, 'y'", "it's 100%; \\ --"
    run(db, 'CREATE TABLE "a""b %s;" ("x%, \'y\'" TEXT PRIMARY KEY)')
    db.insert(table, [column], [(value,), ("other",)])
    assert db.lookup(table, **{column: value}) == {column: value}
    assert list(next(db.follow(table, where={column: value})).rows.values()) == [(value,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT card, sum(amount) FROM pay GROUP BY card",
        "SELECT nullif(card, 1) AS card, count(*) FROM pay GROUP BY 1",
        "SELECT sum(amount) FROM pay",
        "SELECT amount FROM pay UNION ALL SELECT card FROM pay",
        "SELECT 'NaN'::float8 * card AS nan, ARRAY[amount] AS list, to_jsonb(card) AS doc FROM pay",
    ],
)
def test_a_copy_is_exact_whatever_the_key(db, query):
    run(db, PAY, "INSERT INTO pay VALUES (0, 0, 0)", f"CREATE MATERIALIZED VIEW v AS {query}")
    follower, draw = Follower(db, "v"), random.Random(7)
    for _ in range(15):
        if draw.random() < 0.3:
            db.write("DELETE FROM pay WHERE id = %s", [draw.randrange(8)])
        else:
            db.write(UPSERT, [draw.randrange(8), draw.randrange(3), draw.randrange(3)])
        follower.check(run(db))


def test_keys_that_python_takes_for_equal_stay_apart(db):
    run(db, "CREATE TABLE docs (id INT PRIMARY KEY, doc JSONB)")
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT doc, count(*) FROM docs GROUP BY doc")
    follower = Follower(db, "v")
    follower.check(run(db, "INSERT INTO docs VALUES (1, '1'), (2, 'true'), (3, 'null'), (4, NULL)"))
    follower.check(run(db, "DELETE FROM docs WHERE id IN (2, 4)"))


@pytest.mark.parametrize("columns", ["id, 10 / amount AS part", "10 / amount AS part"])
def test_a_row_in_error_is_marked_until_it_is_mended(db, columns):
    run(db, PAY, "INSERT INTO pay VALUES (1, 1, 5), (2, 1, 2)")
    run(db, f"CREATE MATERIALIZED VIEW v AS SELECT {columns} FROM pay")
    follower = Follower(db, "v")
    rows = follower.reach(run(db, "UPDATE pay SET amount = 0 WHERE id = 1"))
    assert Counter((isinstance(row, dunlin.Failed), row[-1]) for row in rows) == {(True, None): 1, (False, 5): 1}
    follower.check(run(db, "UPDATE pay SET amount = 1 WHERE id = 1"))


@pytest.mark.parametrize(
    "query, cause",
    [
        ("SELECT card, sum(amount) + 1 AS n FROM pay GROUP BY card", "query"),
        ("SELECT id AS card, amount::bigint AS n FROM pay", None),
        ("SELECT min(card) AS card, amount::bigint AS n FROM pay GROUP BY amount", "snapshot"),
        ("SELECT card, sum(amount) AS n, count(*) FROM pay GROUP BY card", "snapshot"),
    ],
)
def test_a_copy_follows_a_replace(db, query, cause):
    run(db, PAY, "INSERT INTO pay VALUES (1, 1, 5), (2, 1, 2), (3, 2, 9)")
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT card, sum(amount) AS n FROM pay GROUP BY card")
    follower = Follower(db, "v")
    position, rows = follower.last.position, dict(follower.last.rows)
    follower.changes.clear()
    run(db, f"CREATE OR REPLACE MATERIALIZED VIEW v AS {query}")
    version = run(db, "UPDATE pay SET amount = 3, card = 4 WHERE id = 2")
    follower.check(version)
    assert cause is None or follower.changes[0].cause == cause
    Follower(db, "v", position=position, rows=rows).check(version)


@pytest.mark.parametrize(
    "migration",
    [
        "ALTER TABLE pay ADD COLUMN fee INT DEFAULT 3",
        "ALTER TABLE pay DROP COLUMN card",
        "ALTER TABLE pay RENAME COLUMN card TO pan",
        "ALTER TABLE pay ALTER COLUMN amount TYPE BIGINT",
    ],
)
def test_a_later_program_and_a_lookup_follow_a_migration(db, migration):
    run(db, PAY, "INSERT INTO pay VALUES (1, 1, 5), (2, 1, 2)")
    first = Follower(db, "pay").last
    assert db.lookup("pay", id=1)["amount"] == 5
    run(db, migration)
    version = run(db, "UPDATE pay SET amount = 6 WHERE id = 1")
    Follower(db, "pay", position=first.position, rows=dict(first.rows)).check(version)
    assert [tuple(db.lookup("pay", id=1).values())] == db.read("SELECT * FROM pay WHERE id = 1")


@pytest.mark.parametrize("relation", ["pay", "copied", "totals"])
def test_a_copy_and_a_lookup_follow_a_retention(db, relation):
    run(db, "CREATE TABLE pay (id INT PRIMARY KEY, card INT, at TIMESTAMPTZ)")
    run(
        db, "INSERT INTO pay VALUES (1, 7, now() - interval '2 days'), (2, 7, now()), (3, 8, now() - interval '2 days')"
    )
    run(db, "CREATE MATERIALIZED VIEW copied AS SELECT card FROM pay")
    run(db, "CREATE MATERIALIZED VIEW totals AS SELECT card, count(*) FROM pay GROUP BY card")
    follower = Follower(db, relation)
    position, rows = follower.last.position, dict(follower.last.rows)
    follower.changes.clear()
    run(db, "ALTER TABLE pay SET (event_time = 'at', retention = '1 day')")
    assert until(lambda: db.lookup("pay", id=1) is None and db.lookup("pay", id=3) is None, 60)
    version = run(db)
    follower.check(version)
    assert len(follower.last.rows) == 1
    assert {change.cause for change in follower.changes} == {"expiry"}
    Follower(db, relation, position=position, rows=rows).check(version)
    with pytest.raises(psycopg.errors.CheckViolation):
        db.write("INSERT INTO pay VALUES (1, 7, now() - interval '2 days')")


def test_a_later_program_goes_on_after_a_restore(db, login, nodes):
    """Its copy has writes that the backup lacks, so a resume from its position would be wrong."""
    add = "UPDATE pay SET amount = amount + 1 WHERE id = 1"
    run(db, PAY, "INSERT INTO pay VALUES (1, 7, 0), (2, 7, 0)")
    run(db, "CREATE MATERIALIZED VIEW totals AS SELECT card, sum(amount) FROM pay GROUP BY card")
    followers = [Follower(db, relation) for relation in ("pay", "totals")]
    db.write(add, key="restored:1")
    place = restores.back_up(nodes)
    db.write(add, key="restored:2")
    version = run(db, "DELETE FROM pay WHERE id = 2", "INSERT INTO pay VALUES (3, 8, 5)")
    for follower in followers:
        follower.check(version)

    second = restores.new_cluster(nodes, offset=5)
    try:
        restores.restore(second, place)
        with dunlin.Client(**login | {"host": "127.0.0.1", "port": second.port}, deadline=120) as later:
            for key in ("restored:1", "restored:2"):
                assert later.write(add, key=key).count == 1
            assert later.read("SELECT id, amount FROM pay ORDER BY id") == [(1, 2), (2, 0)]
            version = run(later)
            for before in followers:
                after = Follower(later, before.relation, position=before.last.position, rows=dict(before.last.rows))
                after.check(version)
                assert {change.cause for change in after.changes} == {"snapshot"}
    finally:
        second.kill(0, 1, 2)


def test_a_position_that_is_too_old_gives_only_the_difference(db):
    run(db, PAY, "INSERT INTO pay VALUES (1, 1, 5), (2, 1, 2), (3, 1, 2)")
    first = Follower(db, "pay").last
    run(db, "UPDATE pay SET amount = 6 WHERE id = 1", "DELETE FROM pay WHERE id = 2")
    with pytest.raises(psycopg.Error) as refusal:
        next(db.subscribe("pay", after=1))
    assert refusal.value.sqlstate == "72000"
    later = Follower(db, "pay", position="1:" + first.position.partition(":")[2], rows=dict(first.rows))
    assert [change[1:] for change in later.changes] == [
        ((2, 1, 2), None, "snapshot"),
        ((1, 1, 5), (1, 1, 6), "snapshot"),
    ]


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_writes_and_changes_count_once_when_their_node_fails(db, nodes, fault):
    run(db, PAY, "INSERT INTO pay SELECT i, i, 0 FROM generate_series(0, 3) i")
    follower, is_over, counts = Follower(db, "pay"), threading.Event(), [0] * 4

    def add(card):
        while not is_over.is_set():
            db.write("UPDATE pay SET amount = amount + 1 WHERE id = %s", [card])
            counts[card] += 1

    writers = [spawn(add, card) for card in range(4)]
    assert until(lambda: min(counts) > 5, 60)
    getattr(nodes, fault)(0)
    try:
        least = max(counts) + 20
        assert until(lambda: min(counts) > least or any(writer.done() for writer in writers), 150)
        is_over.set()
        for writer in writers:
            writer.result()
        follower.check(run(db))
    finally:
        is_over.set()
        (nodes.start if fault == "kill" else nodes.resume)(0)
    assert db.read("SELECT amount FROM pay ORDER BY id") == [(count,) for count in counts]
    assert Counter(change.cause for change in follower.changes)["snapshot"] == 4


def test_a_long_silence_is_not_taken_for_a_frozen_node(db):
    calls = []
    db.transact(lambda _: calls.append(time.sleep(4)))
    assert len(calls) == 1


def test_the_example_records_each_change_once_through_its_own_death(db, login, tmp_path):
    run(db, PAY, "CREATE MATERIALIZED VIEW alerts AS SELECT 'big' AS rule, card::text FROM pay WHERE amount > 9")
    environment = os.environ | {f"PG{name.upper()}": value for name, value in login.items()}
    environment["PYTHONPATH"] = str(ROOT / "client/python/src")
    file = tmp_path / "alerts.db"

    def history():
        with closing(sqlite3.connect(file, timeout=60)) as store:
            if store.execute("SELECT 1 FROM sqlite_master WHERE name = 'position'").fetchall():
                return store.execute("SELECT is_open, subject FROM history ORDER BY rowid").fetchall()
        return []

    expected = []
    for writes, changes in [
        (["INSERT INTO pay VALUES (1, 7, 10)"], [(1, "7")]),
        (["INSERT INTO pay VALUES (2, 7, 10)", "UPDATE pay SET amount = 0"], [(1, "7"), (0, "7"), (0, "7")]),
    ]:
        run(db, *writes)
        expected += changes
        with subprocess.Popen(
            [sys.executable, "-B", ROOT / "examples/alerts.py", "alerts", file], env=environment
        ) as app:
            until(lambda least=expected: len(history()) >= len(least), 60)
            app.kill()
        assert history() == expected
