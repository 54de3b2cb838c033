"""A Java subscription that a node has taken must fail over, however long it has waited there for a large write."""

import time

from rig import expect, spawn, until
from scenes.java_client import JavaClient, Link

DEADLINE = 3


def check(cluster, wait):
    cluster.found(heap="1500m")
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, memo TEXT)",
        "CREATE MATERIALIZED VIEW total AS SELECT count(*), count(DISTINCT md5(md5(memo))) AS memos FROM pay",
    )
    link = Link(cluster, 0)
    nodes = link.address, cluster.address(1), cluster.address(2)
    client = JavaClient(cluster, *nodes, learns=False, prefers_first=True, deadline=DEADLINE)
    client.must("table", "w", "pay")
    load = spawn(
        cluster.ask, "INSERT INTO pay SELECT i, md5(i::text) FROM generate_series(1, 1500000) i", 1, seconds=300
    )

    def do_reads_wait():
        return load.done() or cluster.ask("SELECT * FROM total", seconds=1).error == "silent"

    assert until(do_reads_wait, 200) and not load.done(), load.result()
    client.must("subscribe", "s", "total")
    time.sleep(wait)
    assert client.ask("poll", "s", 1) == ("ok", "-1"), "the large write was too short"
    link.cut()
    changes, error = client.follow("s", 1, 200)
    assert not any("is voted out" in cluster.log(node) for node in range(3)), "the cores are too busy"
    expect(not error, f"with two good nodes left, the subscription ended at its first failure: {error}")
    assert "1500000" in changes[0]


def test(cluster):
    check(cluster, DEADLINE + 0.3)


def test_control(cluster):
    check(cluster, 0.5)
