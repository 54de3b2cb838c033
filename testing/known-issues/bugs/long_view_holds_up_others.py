"""Planning one client's view must not hold up the writes of others (B8)."""

import time

import pytest
from rig import expect, spawn


def run(cluster, conditions):
    cluster.found(3, heap="1g")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a BIGINT, b BIGINT)", "CREATE TABLE other (n INT)")
    where = " AND ".join(f"x.b + {number} <> y.b" for number in range(conditions))
    view = f"CREATE MATERIALIZED VIEW v AS SELECT x.a FROM t x JOIN t y ON x.a = y.a WHERE {where}"
    session, longest = cluster.session(1), 0.0
    creation = spawn(lambda: cluster.ask(view, seconds=150))
    while not creation.done() and longest < 2:
        start = time.monotonic()
        session.ask("INSERT INTO other VALUES (1)")
        longest = max(longest, time.monotonic() - start)
    expect(longest < 2, f"a write to another table took {longest:.1f} s")
    assert not creation.result().error


@pytest.mark.race
def test(cluster):
    run(cluster, 38_000)


def test_control(cluster):
    run(cluster, 15)
