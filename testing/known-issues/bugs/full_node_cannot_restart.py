"""One of three nodes is restarted on a full disk just after a load. It must refuse writes, and live (G15)."""

from rig.disks import SmallDisk


def run(cluster, free_megabytes):
    disk = SmallDisk(cluster, 2, megabytes=1024)
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    cluster.load("t", "i, (SELECT string_agg(md5(i || ':' || j), '') FROM generate_series(1, 32) j)", 40_000, step=1_000)
    cluster.kill(2)
    disk.take_all_but(megabytes=free_megabytes)
    cluster.start(2)
    cluster.expect_all_live("a restart on a full disk", seconds=40)


def test(cluster):
    run(cluster, 1)


def test_control(cluster):
    run(cluster, 500)
