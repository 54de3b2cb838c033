"""A widening must finish, also while other sessions keep creating views over its table (G18)."""

import itertools
import threading

import pytest
from rig import expect, spawn


def create(cluster, author, table, done):
    session = cluster.session(author % 3)
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        session.ask(f"CREATE VIEW v{author}_{number} AS SELECT n FROM {table}")


def run(cluster, table):
    cluster.found(3)
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, n INT)", "CREATE TABLE other (n INT)")
    done = threading.Event()
    cluster.callback(done.set)
    for author in range(6):
        spawn(create, cluster, author, table, done)
    cluster.must("CREATE MATERIALIZED VIEW top AS SELECT max(n) FROM pay")
    answer = cluster.ask("SET statement_timeout = '30s'; ALTER TABLE pay ALTER n TYPE BIGINT", seconds=90)
    made = cluster.ask("SELECT count(*) FROM pg_views WHERE schemaname = 'public'").rows
    expect(not answer.error, f"beside {made} new views, the widening gave {answer}")


@pytest.mark.race
def test(cluster):
    run(cluster, "pay")


def test_control(cluster):
    run(cluster, "other")
