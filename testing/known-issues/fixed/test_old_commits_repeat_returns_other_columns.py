"""A named transaction of 5074c773 has RETURNING *. After the upgrade and a DROP COLUMN, its repeat must get its first answer or 40003 (G3)."""

import signal

import pytest
from rig import expect
from scenes.old import old_launcher

WRITE = (
    "SET write_id = 'till:1'; INSERT INTO audit VALUES (1); UPDATE pay SET cents = cents + 1 WHERE id = 1 RETURNING *"
)


def run(cluster, is_old):
    launcher = cluster.launcher
    cluster.launcher = old_launcher() if is_old else launcher
    cluster.found()
    cluster.must("CREATE TABLE audit (id INT)", "CREATE TABLE pay (id INT PRIMARY KEY, fee INT, cents INT)")
    cluster.must("INSERT INTO pay VALUES (1, 3, 499)")
    assert cluster.ask(WRITE).rows == [(1, 3, 500)]
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = launcher
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must("ALTER TABLE pay DROP fee")
    again = cluster.ask(WRITE)
    expect(again.rows == [(1, 3, 500)] or again.error == "40003", f"the repeat got {again}")


@pytest.mark.race
def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
