"""One clock is slow, a node is down, and all others restart. A new view of the past must have a row of a minute ago (NW2)."""

import time

from rig import expect, until
from scenes.surroundings import shift_clocks


def run(cluster, *slow):
    shift_clocks(cluster, -1800, *slow)
    cluster.found(4)
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, at TIMESTAMPTZ)",
        f"INSERT INTO pay VALUES (1, to_timestamp({int(time.time()) - 60}))",
    )
    cluster.kill(3)
    for node in (0, 1, 2):
        time.sleep(10)
        cluster.kill(node)
        cluster.start(node)
        assert not cluster.insist("UPDATE pay SET at = at").error
    assert not cluster.insist(
        "CREATE MATERIALIZED VIEW IF NOT EXISTS past AS SELECT id FROM pay WHERE at < now()"
    ).error
    is_right = until(lambda: cluster.insist("TABLE past").rows, 10)
    expect(is_right, f"the view is empty, and its time is {cluster.must('SELECT version_time()::text')}")


def test(cluster):
    run(cluster, 0)


def test_control(cluster):
    run(cluster)
