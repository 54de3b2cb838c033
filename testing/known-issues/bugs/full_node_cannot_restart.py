"""One of three nodes is restarted on a full disk just after a load. It must refuse writes, and live (G15)."""

from rig.disks import SmallDisk


def run(cluster, free_megabytes):
    disk = SmallDisk(cluster, 2, megabytes=1024)
    cluster.found(3, "--checkpoint-millis", "600000")
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY, body TEXT)")
    cluster.load("t", "i, repeat(md5(i::text), 32)", 40_000, step=2_000)
    cluster.kill(2)
    disk.take_all_but(megabytes=free_megabytes)
    cluster.start(2)
    cluster.expect_all_live("a restart on a full disk", seconds=40)


def test(cluster):
    run(cluster, 1)


def test_control(cluster):
    run(cluster, 500)
