"""After a restore, the repeat of a refused write must get its first error (G3, BK2).

It is told instead that the backup has some or all of the write, though nothing of it was ever saved.
"""

import rig
from scenes.restores import moved


def run(cluster, restores):
    cluster.found(3)
    cluster.must("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 100)")
    writes = [
        f"SET write_id = 'till:{other}'; INSERT INTO accounts VALUES (1, 5), ({other}, 5)" for other in range(70, 90)
    ]
    assert {cluster.insist(write).error for write in writes} == {"23505"}

    if restores:
        cluster = moved(cluster, 4)
    changed = [answer for write in writes if (answer := cluster.insist(write)).error != "23505"]
    rig.expect(cluster.must("SELECT * FROM accounts") == [(1, 100)], "a refused write was saved")
    rig.expect(not changed, f"{len(changed)} of {len(writes)} repeats got another answer: {changed[:1]}")


def test(cluster):
    run(cluster, restores=True)


def test_control(cluster):
    run(cluster, restores=False)
