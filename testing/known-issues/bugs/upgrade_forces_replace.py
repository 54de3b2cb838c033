"""A replace that is under way at an upgrade, and then cannot be built, must leave the last query version."""

from rig import expect, spawn, until
from rig.releases import released_launcher

RUNAWAY = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT max(a.id - b.id) AS n FROM t a JOIN t b USING (k)"


def test(cluster):
    current, cluster.launcher = cluster.launcher, released_launcher("89464723")
    cluster.found(3, "--build-slices", "100000")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, k INT)")
    cluster.must("CREATE MATERIALIZED VIEW v AS SELECT 1 AS n")
    cluster.load("t", "i, 1", 20_000, 10_000)
    spawn(cluster.ask, RUNAWAY)
    assert until(lambda: cluster.must("SELECT 1 FROM dunlin.queries WHERE state = 'building'"), 30)
    cluster.kill(0, 1, 2)
    cluster.launcher, cluster.options = current, ()
    cluster.start(0, 1, 2)
    answer = cluster.insist("TABLE v", seconds=600)
    expect(answer.error != "55000", f"the view gives {answer}")
    assert not answer.error
