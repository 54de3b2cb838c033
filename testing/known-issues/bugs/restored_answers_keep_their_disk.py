"""A DROP gives back the disk of its table's remembered answers, also after a restore (G15)."""

from rig import expect, until
from rig.cluster import Cluster
from rig.disks import SmallDisk

BODY = " || ".join(f"md5(i || '{part}')" for part in range(64))
# Each takes a megabyte.
ANSWERS = 60
RESERVE = 48


def found(cluster):
    disk = SmallDisk(cluster, 2, megabytes=400)
    cluster.found(3, "--disk-reserve-mb", str(RESERVE), heap="512m")
    return disk


def run(cluster, restores):
    disk = found(cluster)
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, n INT, body TEXT)")
    cluster.must(f"INSERT INTO t SELECT i, 0, {BODY} FROM generate_series(1, 500) i")
    for sequence in range(1, ANSWERS + 1):
        cluster.must(f"SET write_id = 'till:{sequence}'; UPDATE t SET n = n + 1 RETURNING *")
    target = cluster
    if restores:
        backup, folder = cluster.folder / "backup", cluster.folder / "new"
        assert cluster.command("backup", "--connect", cluster.address(0), "--to", backup).returncode == 0
        cluster.kill(0, 1, 2)
        folder.mkdir()
        target = cluster.enter_context(Cluster(cluster.launcher, folder, cluster.port + 10))
        disk = found(target)
        assert target.command("restore", "--connect", target.address(0), "--from", backup).returncode == 0

    def stored_megabytes():
        taken = (disk.folder / "other-program").stat().st_size >> 20
        return 400 - taken - disk.free_megabytes()

    # A node that is at its reserve frees what it can at once.
    def is_free():
        disk.take_all_but(RESERVE - 4)
        return stored_megabytes() < ANSWERS // 2

    target.must("DROP TABLE t")
    expect(until(is_free, 40), f"a node with no table has {stored_megabytes()} MB")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
