"""Another program takes the last byte of one node's disk. The node must refuse writes, and live."""

from rig.disks import SmallDisk


def test(cluster):
    disk = SmallDisk(cluster, 2, megabytes=128)
    cluster.found()
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    disk.take_all_but(megabytes=0)
    cluster.expect_all_live("another program filled a disk", seconds=90)
