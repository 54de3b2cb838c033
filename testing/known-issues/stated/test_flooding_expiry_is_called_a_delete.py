"""Rows that leave by a retention come as `expire`, unless their view is rebuilt while its tables are written."""

import itertools
import threading
from collections import Counter

from rig import spawn, until


class Counting(Counter):
    def write(self, row):
        _, _, op, cause, _ = row.decode().split("\t", 4)
        self[op if op == "progress" else (op, cause)] += 1

    def changes(self):
        return {kind: count for kind, count in list(self.items()) if kind != "progress"}


def pay_other_merchants(cluster, done):
    session = cluster.session()
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
        session.ask(f"INSERT INTO pay VALUES ({-number}, 2, '')")


def let_a_case_expire(cluster, rows, is_written):
    cluster.found()
    cluster.must(
        "CREATE TABLE cases (merchant INT PRIMARY KEY, opened TIMESTAMPTZ) WITH (event_time = 'opened', retention = '50 days')",
        "INSERT INTO cases VALUES (1, now() - interval '40 days')",
        "CREATE TABLE pay (id INT PRIMARY KEY, merchant INT, card TEXT)",
        "CREATE MATERIALIZED VIEW exposed AS SELECT id % 100, count(DISTINCT card) FROM pay JOIN cases USING (merchant) GROUP BY 1",
    )
    cluster.load("pay", "i, 1, repeat(md5(i::text), 28)", rows, 2_000)
    seen = Counting()
    text = "COPY (SUBSCRIBE exposed WITHOUT SNAPSHOT WITH (cause)) TO STDOUT"
    ended = spawn(cluster.session().link.cursor().copy_expert, text, seen)
    assert until(lambda: seen["progress"], 20), ended

    done = threading.Event()
    cluster.callback(done.set)
    if is_written:
        spawn(pay_other_merchants, cluster, done)
    cluster.must("ALTER TABLE cases SET (retention = '30 days')")
    assert until(lambda: ended.done() or sum(seen.changes().values()) == 100, 90)
    assert not ended.done(), ended.exception()
    return seen.changes()


def test(cluster):
    assert let_a_case_expire(cluster, 30_000, is_written=True) == {("delete", "query"): 100}


def test_with_no_flood(cluster):
    assert let_a_case_expire(cluster, 2_000, is_written=True) == {("expire", "expiry"): 100}


def test_with_no_write(cluster):
    assert let_a_case_expire(cluster, 30_000, is_written=False) == {("expire", "expiry"): 100}
