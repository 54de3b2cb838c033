"""A disk reaches its reserve while a large write's rows move to a table with a view. A TRUNCATE must go on."""

import pytest
from rig import expect, spawn, until

ROWS = 300_000


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM t")
    cluster.must("CREATE TABLE probe (id INT)")
    spawn(cluster.ask, f"INSERT INTO t SELECT generate_series(1, {ROWS})")
    assert until(lambda: cluster.must("SELECT n FROM v", node=1) != [(0,)], 120, pause=0)
    cluster.kill(0)
    cluster.own_options[0] = ["--disk-reserve-mb", "1000000000"]
    cluster.start(0)
    assert until(lambda: cluster.ask("INSERT INTO probe VALUES (1)", node=1).error == "53100", 120)
    answer = cluster.ask("TRUNCATE t", node=1, seconds=120)
    expect(answer.error != "57P03", f"it gives {answer}")
    assert not answer.error
