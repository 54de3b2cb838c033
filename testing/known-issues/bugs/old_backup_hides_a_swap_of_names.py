"""A repeat must get its first answer or 40003, after a migration and a restore of the release's backup (G3, G13)."""

from rig import expect
from rig.cluster import Cluster
from rig.releases import released_launcher

SWAP = "BEGIN; ALTER TABLE t RENAME a TO z; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME z TO b; COMMIT"
REPLACE = "BEGIN; ALTER TABLE t DROP a; ALTER TABLE t RENAME b TO a; COMMIT"
WRITE = "SET write_id = 'till:1'; UPDATE t SET a = a + 1 WHERE id = 1 RETURNING a"


def run(cluster, migration):
    launcher, cluster.launcher = cluster.launcher, released_launcher("5074c773")
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT)", "INSERT INTO t VALUES (1, 10, 20)")
    assert cluster.must(WRITE) == [(11,)]
    cluster.must(migration)
    backup, folder = cluster.folder / "backup", cluster.folder / "new"
    assert cluster.command("backup", "--connect", cluster.address(0), "--to", backup).returncode == 0
    cluster.kill(0, 1, 2)
    folder.mkdir()
    target = cluster.enter_context(Cluster(launcher, folder, cluster.port + 10))
    target.found()
    assert target.command("restore", "--connect", target.address(0), "--from", backup).returncode == 0
    again = target.ask(WRITE)
    expect(again.error == "40003" or again.rows == [(11,)], f"the repeat got {again}")


def test(cluster):
    run(cluster, SWAP)


def test_control(cluster):
    run(cluster, REPLACE)
