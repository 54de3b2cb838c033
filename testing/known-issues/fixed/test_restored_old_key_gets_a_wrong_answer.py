"""Keys of the release, repeated after a migration and a restore, must get their first answer or 40003 (G3, G13)."""

import signal

from rig import expect
from rig.cluster import Cluster
from rig.releases import released_launcher

SWAP = "BEGIN; ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME z TO b; COMMIT"
UPDATE = "SET write_id = 'swap:1'; UPDATE t SET a = a + 1 WHERE id = 1 RETURNING a, b"
KEPT = "SET write_id = 'kept:1'; UPDATE kept SET n = n + 1 RETURNING n"
INSERTS = [f"SET write_id = 'till:{i}'; INSERT INTO pay (id, cents) VALUES ({i}, 5) RETURNING id" for i in range(1, 21)]


def run(cluster, restores):
    launcher, cluster.launcher = cluster.launcher, released_launcher("5074c773")
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 10, 20)")
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)")
    cluster.must("CREATE TABLE kept (id INT PRIMARY KEY, n INT)", "INSERT INTO kept VALUES (1, 0)")
    cluster.must(KEPT)
    first = {write: cluster.must(write) for write in (UPDATE, *INSERTS)}
    cluster.kill(0, 1, 2, how=signal.SIGTERM)
    cluster.launcher = launcher
    cluster.start(0, 1, 2)
    cluster.await_whole()
    cluster.must(SWAP, "ALTER TABLE pay RENAME cents TO amount")

    def wrong(target):
        again = {write: target.ask(write) for write in first}
        return [
            (first[w], got.error or got.rows)
            for w, got in again.items()
            if got.error != "40003" and got.rows != first[w]
        ]

    assert not wrong(cluster)
    target = cluster
    if restores:
        backup, folder = cluster.folder / "backup", cluster.folder / "new"
        assert cluster.command("backup", "--connect", cluster.address(0), "--to", backup).returncode == 0
        cluster.kill(0, 1, 2)
        folder.mkdir()
        target = cluster.enter_context(Cluster(launcher, folder, cluster.port + 10))
        target.found(4)
        assert target.command("restore", "--connect", target.address(0), "--from", backup).returncode == 0
    assert target.ask(KEPT).error == "40003"
    assert target.must("SELECT n FROM kept") == [(1,)]
    bad = wrong(target)
    expect(not bad, f"first answers, and those of their repeats: {bad}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
