"""An interrupted restore can be run again (BK4).

Once its tables are loaded, the command waits for the views, which is most of its time. If it is cut off then,
its repeat fails, and tells the operator to found another cluster.
"""

import subprocess

import rig
from scenes.restores import back_up, new_cluster


def run(cluster, cut_off_at):
    cluster.found(3)
    cluster.must("CREATE TABLE payments (id INT PRIMARY KEY, card INT)")
    cluster.load("payments", "i, i % 50000", 200_000, 20_000)
    cluster.must("CREATE MATERIALIZED VIEW uses AS SELECT card, count(*) FROM payments GROUP BY card")
    place = back_up(cluster)
    cluster.kill(0, 1, 2)

    second = new_cluster(cluster)
    words = ["restore", "--connect", second.address(0), "--from", place]
    first = second.launch([second.launcher, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert any(cut_off_at in line for line in first.stdout)
    first.kill()
    assert first.wait() != 0

    again = second.command(*words)
    assert second.must("SELECT sum(count) FROM uses") == [(200_000,)]
    rig.expect(again.returncode == 0, f"the repeat exits with {again.returncode}: {again.stdout[-200:]}")


def test(cluster):
    run(cluster, "all tables are restored")


def test_control(cluster):
    run(cluster, "all files are intact")
