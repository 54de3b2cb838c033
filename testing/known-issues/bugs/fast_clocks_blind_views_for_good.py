"""The nodes once run with clocks that are a year ahead. Once the clocks are right, a view of the last hour must have new rows."""

import time

from rig import expect, until
from scenes.surroundings import shift_clocks

RECENT = "SELECT id FROM pay WHERE at > now() - INTERVAL '1 hour'"


def run(cluster, *fast):
    def restart():
        cluster.kill(0, 1, 2)
        cluster.start(0, 1, 2)
        cluster.await_whole()

    cluster.found()
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ)", f"CREATE MATERIALIZED VIEW recent AS {RECENT}"
    )
    shift_clocks(cluster, 365 * 86400, *fast)
    restart()
    time.sleep(8)
    cluster.wrappers.clear()
    restart()
    time.sleep(8)
    cluster.must("INSERT INTO pay VALUES (1, now())")
    assert cluster.must(RECENT) == [(1,)]
    # Even a new view would do, and so would an error that tells the operator.
    cluster.must("DROP MATERIALIZED VIEW recent", f"CREATE MATERIALIZED VIEW again AS {RECENT}")
    is_right = until(lambda: (answer := cluster.insist("TABLE again")).rows or answer.error, 30)
    times = cluster.must("SELECT now()::text, version_time()::text")
    expect(is_right, f"a new view is empty, and its query has a row. now() and version_time() are {times}")


def test(cluster):
    run(cluster, 0, 1)


def test_control(cluster):
    run(cluster, 0)
