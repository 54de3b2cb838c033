"""A commit is too large to be saved in one version, and its node is killed meanwhile. All of it or none must stay."""

import pytest
from rig import expect, spawn, until

ROWS = 200_000


@pytest.mark.race
def test(cluster):
    cluster.found(4)
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM t"
    )
    session = cluster.session()
    session.must("BEGIN", f"INSERT INTO t SELECT generate_series(1, {ROWS})")
    spawn(session.ask, "COMMIT")
    assert until(lambda: cluster.must("SELECT n FROM counted", node=1) != [(0,)], 120, pause=0)
    cluster.kill(0)
    cluster.await_whole()
    counts = ([(0,)], [(ROWS,)])
    is_whole = until(lambda: cluster.must("SELECT n FROM counted", node=1) in counts, 30)
    expect(is_whole, f"{cluster.must('SELECT n FROM counted', node=1)} of {ROWS} rows are saved")
