"""After a change of type and a restore, a repeat must return its first values (G3)."""

from rig import expect
from rig.cluster import Cluster

CHANGE = """BEGIN; ALTER TABLE pay ADD fresh BIGINT; UPDATE pay SET fresh = cents;
            ALTER TABLE pay DROP cents; ALTER TABLE pay RENAME fresh TO cents; COMMIT"""
WRITE = "SET write_id = 'till:1'; UPDATE pay SET cents = cents - 5 WHERE id = 1 RETURNING id, cents"


def run(cluster, restores):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)", "INSERT INTO pay VALUES (1, 100)")
    assert cluster.must(WRITE) == [(1, 95)]
    cluster.must(CHANGE)
    assert cluster.must(WRITE) == [(1, 95)]
    target = cluster
    if restores:
        backup, folder = cluster.folder / "backup", cluster.folder / "new"
        assert cluster.command("backup", "--connect", cluster.address(0), "--to", backup).returncode == 0
        cluster.kill(0, 1, 2)
        folder.mkdir()
        target = cluster.enter_context(Cluster(cluster.launcher, folder, cluster.port + 10))
        target.found()
        assert target.command("restore", "--connect", target.address(0), "--from", backup).returncode == 0
    again = target.ask(WRITE)
    expect(again.rows == [(1, 95)], f"the repeat got {again}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
